"""The state machine's own time for one prepared autocommit read, with no sockets."""

import time
from types import SimpleNamespace

from siteswitch.frontends.gateway.sql import wire
from siteswitch.frontends.gateway.sql.session import Session


def said(*replies):
    return b"".join(wire.message(reply[0], reply[1:]) for reply in replies)


host = SimpleNamespace(database="d", encrypted=False, drafts=False, connect=print, expect_read=print, note_server=id)
host.may_read = host.writable = lambda: True
session = Session(host)
session.from_client(b"\0\0\0\x10\0\3\0\0user\0d\0\0" + said(b"px\0"))
session.resume()
session.from_server(said(b"R\0\0\0\3", b"R\0\0\0\0", b"Sin_hot_standby\0off\0", b"ZI"))
column, value = b"T\0\1a\0" + bytes(9) + b"\x19" + bytes(8), b"D\0\1\0\0\0\1a"
session.from_server(said(b"3", b"3", b"1", b"2", column, value, b"CSELECT 1\0", b"3", b"3", b"ZI"))
session.resume()
request = wire.bind(b"", b"P_0", [b"7"]) + wire.describe(b"") + wire.execute(b"") + said(b"S")
rows = said(b"2", b"T" + bytes(50), b"D" + bytes(200), b"CSELECT 1\0", b"2", b"CSELECT 0\0", b"3")
session.from_client(request)
session.from_server(said(b"2", b"n", b"CSELECT 1\0", b"3", b"3", b"1", b"2", b"CSELECT 0\0", b"3"))
session.from_server(said(b"ZI"))
ready, began = said(b"ZI"), time.process_time()
for _ in range(50_000):
    session.to_client.clear()
    session.to_server.clear()
    session.from_client(request)
    session.from_server(rows)
    session.from_server(ready)
assert b"".join(session.to_client).endswith(said(b"CSELECT 1\0", b"ZI"))
print(f"{(time.process_time() - began) * 20:.1f} us")
