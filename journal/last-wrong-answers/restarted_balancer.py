"""Where a real HAProxy at the standby sends reads with no cookies, after one client's write and a restart."""

import os
import re
import socket
import subprocess
import tempfile
import threading
import time
from http.client import HTTPConnection
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

SHIPPED = (Path(__file__).parents[2] / "deploy" / "haproxy.cfg").read_text()
MARK = "    http-request set-header Siteswitch-Site writer if marked"
LUA = """
core.register_action("remember", { "http-req" }, function(txn)
    local file = io.open("FOLDER/wrote", "a")
    file:write(txn.f:src(), "\\n")
    file:close()
end)
"""
DESIGNS = {
    "as shipped": SHIPPED,
    "all are marked for 4 s": SHIPPED.replace("\nglobal\n", "\nglobal\n    set-var proc.began date\n").replace(
        MARK, MARK + " || { date,sub(proc.began) lt 4 }"
    ),
    "a file of addresses": SHIPPED.replace("\nglobal\n", "\nglobal\n    nbthread 2\n    lua-load FOLDER/wrote.lua\n")
    .replace(MARK, MARK + " || { src -f FOLDER/wrote }")
    .replace(
        "    http-request track-sc1",
        "    http-request lua.remember if writes !{ src,in_table }\n    http-request track-sc1",
    ),
}


def serve(site):
    class Handler(BaseHTTPRequestHandler):
        def do_GET(self):
            needs_writer = self.path.startswith("/writable") or self.headers["Siteswitch-Site"]
            self.send_response(503 if server.is_down or (needs_writer and site == "standby") else 200)
            self.end_headers()
            self.wfile.write(site.encode())

        do_PUT = do_GET

        def log_message(self, *_):
            pass

    server = ThreadingHTTPServer(("127.0.0.1", 0), Handler)
    server.is_down, server.handle_error = False, lambda *_: None
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return server


def ask(method, source):
    connection = HTTPConnection(*listener.getsockname(), timeout=3, source_address=(source, 0))
    try:
        connection.request(method, "/pages/a")
        answer = connection.getresponse()
    except OSError:
        return "nothing"
    return answer.read().decode() if answer.status == 200 else answer.status


def start():
    running = subprocess.Popen(["haproxy", "-q", "-db", "-f", folder / "cfg"], pass_fds=[listener.fileno()])
    time.sleep(2)
    return running


writer, standby, listener = serve("writer"), serve("standby"), socket.create_server(("127.0.0.1", 0))
for name, text in DESIGNS.items():
    for event in ("a restart", "a new machine", "a restart with the writer down"):
        with tempfile.TemporaryDirectory() as made:
            folder, writer.is_down = Path(made), False
            text_here = re.sub(r"\n(peers balancers|resolvers names)\n(    .*\n)+", "\n", text.replace("FOLDER", made))
            text_here = re.sub(" (peers balancers|resolvers names)", "", text_here)
            text_here = text_here.replace("bind :8080", f"bind fd@{listener.fileno()}")
            for site, server in (("east", standby), ("west", writer)):
                text_here = text_here.replace(f"web-0.{site}.example.org:8000", f"127.0.0.1:{server.server_port}")
            (folder / "cfg").write_text(text_here)
            (folder / "wrote.lua").write_text(LUA.replace("FOLDER", made))
            (folder / "wrote").touch()
            running = start()
            ask("PUT", "127.0.0.2")
            running.kill()
            if event == "a new machine":
                (folder / "wrote").write_text("")
            writer.is_down = "down" in event
            running = start()
            soon = ask("GET", "127.0.0.2"), ask("GET", "127.0.0.3")
            time.sleep(3)
            print(
                f"{name}, {event}: the editor and a stranger get {soon}, and later the editor {ask('GET', '127.0.0.2')}"
            )
            if event == "a restart":  # A pipe that nobody reads stands for a disk that hangs.
                (folder / "wrote").unlink()
                os.mkfifo(folder / "wrote")
                writes = [ask("PUT", f"127.0.0.{n}") for n in (4, 5)]
                print(f"{name}, a hung disk: two writes get {writes}, and a stranger {ask('GET', '127.0.0.3')}")
            running.kill()
