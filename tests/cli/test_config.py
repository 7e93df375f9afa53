import re
import ssl
import sys
from importlib.resources import files
from pathlib import Path

import msgspec
import pytest
import trustme

from siteswitch import config
from siteswitch.cli.check import check
from siteswitch.cli.outcome import Failure
from siteswitch.site import wiring
from siteswitch.stores.postgres.database import Database

TEMPLATE = files("siteswitch.cli").joinpath("template.toml").read_text()


def complaint(tmp_path, *changes):
    text = TEMPLATE
    for old, new in changes:
        assert old in text
        text = text.replace(old, new, 1)
    (tmp_path / "site.toml").write_text(text)
    with pytest.raises(Failure) as refusal:
        check.main(["--offline", "-c", str(tmp_path / "site.toml")], standalone_mode=False)
    assert refusal.value.exit_code == 2
    return str(refusal.value)


@pytest.mark.parametrize(
    ("old", "new", "expected"),
    [
        ("bucket =", "buckett =", "`places.east.blobs.buckett` is not a setting. Did you mean `bucket`?"),
        ("[places.west.cache]", "[places.west.Cache]", "`places.west.Cache` is not a setting. Did you mean `cache`?"),
        ('datacenter = "west"', "", "`places.west.content.datacenter` is missing."),
        ('body = "blobs"', 'body = "blob"', "`kinds.media.body` cannot be 'blob'. Did you mean `blobs`?"),
        ("cache.east.example.org:6379", "redis://cache:6379", '`places.east.cache.nodes[0]` must be "HOST:PORT".'),
        ('org:7201"', 'org"', '`places.east.scribes.east-scribe-0.http` must be "HOST:PORT".'),
        ("org:7201", "org:72010", "`places.east.scribes.east-scribe-0` has a port outside"),
        ("[[places.east.rows]]", "[places.east.rows]", "[[places.east.rows]]"),
        ("siteswitch@db.east", "siteswitch:pw@db.east", "`places.east.rows[0].primary` must be a URL such as"),
        ("https://s3.east", "s3.east", "`places.east.blobs.endpoints[0]` must be a URL such as"),
        ('["https://s3.east.example.org"]', "[]", "`places.east.blobs.endpoints` is empty."),
        ("https://west.example.org", "west.example.org", "`places.west.url` must be a URL such as"),
        ("https://west.example.org", "https://west.example.org ", "`places.west.url` must be a URL such as"),
        ("scribes.west-scribe-0", "# ", "`places.west.scribes` is empty."),
        ("db.west", "db.east", "`places.west.rows[0].primary` has the same address as `places.east.rows[0].primary`"),
        ("s3.west", "s3.east", "`places.west.blobs` has the same address as `places.east.blobs`"),
        ("org:7200", "org:7100", "`places.east.scribes.east-scribe-0` has the same address as"),
        ("[places.witness]", '[places.witness]\nscribes.a.address = "a:1"', "may have only `keepers`"),
        ("org:9042", "org:9042,b:9042", '`places.east.content.hosts[0]` must be "HOST:PORT".'),
        ("org:9042", "org:99999", "`places.east.content.hosts` has a port outside"),
        ("org:6379", "org:0", "`places.east.cache.nodes` has a port outside"),
        ("org:5432", "org:99999", "`places.east.rows[0].primary` has a port outside"),
        ("s3.east.example.org", "s3.east.example.org:99999", "`places.east.blobs.endpoints` has a port outside"),
        ("https://s3.east.example.org", "s3://media", "`places.east.blobs.endpoints` must each be one URL"),
        ('bucket = "media"', 'bucket = "s3://media"', "`places.east.blobs.bucket` must be the bucket's name alone"),
        ("postgresql://", "mysql://", "`places.east.rows[0].primary` must begin with `postgresql://`."),
        ("cassandra.west", "cassandra.east", "`places.west.content.hosts` has the same address as"),
        (', http = "a.east.example.org:7401"', "", "`places.east.controllers.east-controller-0.http` is missing"),
        ("format = 1", "format =\xa01", "That is a no-break space."),
        ('= "east"', "= “east”", "That is a left double quotation mark."),
        ("?sslmode=verify-full", "?sslmode=prefer", "`places.east.rows[0].primary` would be reached without TLS."),
        ('ca_file = "/etc/ssl/stores-ca.pem"', "", "`places.east.content` would be reached without TLS."),
        ("https://s3.west", "http://s3.west", "`places.west.blobs` would be reached without TLS."),
        ("format = 1", "format = 1\nretention.revisions = 9999999999", "`retention.revisions`"),
        ("format = 1", "format = 1\nslices = 1000000", "`slices`"),
        ("format = 1", "format = 1\nslices = 1.5", "`slices`: Expected a whole number"),
        ("format = 1", 'format = "1"', "`format` is a number. Write it without quotes."),
        ("format = 1", "format = 2", "`format` cannot be 2. Use one of: 1."),
        ('first_writer = "east"', 'first_writer = "witness"', "`first_writer` must be one of east, west"),
        ('first_writer = "east"', "first_writer = east", "line 7"),
        ("keepers.west-keeper-0", "keepers.east-keeper-0", "2 nodes are named `east-keeper-0`"),
        (re.search(r"(?s)\[places.west.blobs\].*?\n\n", TEMPLATE)[0], "", "there is no `places.west.blobs`"),
    ],
)
def test_a_mistake_is_named_by_its_key(tmp_path, old, new, expected):
    assert expected in complaint(tmp_path, (old, new))


@pytest.mark.parametrize(
    ("host", "option", "opens"),
    [
        ("s3.example.org", "", False),
        ("s3.example.org", "private_network = true\n", True),
        ("10.0.0.7:3900", "", True),
        ("[::1]:3900", "", True),
    ],
)
async def test_no_process_opens_a_store_in_clear_on_an_unknown_network(tmp_path, monkeypatch, host, option, opens):
    monkeypatch.setattr(wiring, "TlsNetwork", lambda *_: sys.exit("went on"))
    (tmp_path / "site.toml").write_text(option + TEMPLATE.replace("https://s3.west.example.org", f"http://{host}"))
    with pytest.raises(SystemExit if opens else config.ConfigError):
        async with wiring.open_site(config.load(tmp_path / "site.toml"), "east"):
            pass


def test_all_mistakes_come_at_once_and_quote_no_secret(tmp_path):
    text = complaint(tmp_path, ('"env:SITESWITCH_ROWS_PASSWORD"', "31415926"), ('"viewer"', '"reader"'))
    assert "`places.east.rows[0].password`" in text
    assert "`tokens.dashboard.role`" in text
    assert "31415926" not in text


def test_a_secret_saved_on_windows_reads_the_same_or_is_refused_unquoted(tmp_path, monkeypatch):
    monkeypatch.setenv("SECRET", "pässword\r")
    (tmp_path / "notepad").write_text("pässword\n", encoding="utf-8-sig", newline="\r\n")
    (tmp_path / "powershell").write_text("pässword\n", encoding="utf-16")
    sources = "env:SECRET", "file:notepad", "ENV:SECRET", " File: notepad"
    assert {config.Secret(source, tmp_path).reveal() for source in sources} == {"pässword"}
    for source, cause in [("file:powershell", "save it as UTF-8"), ("file:no", "No such file"), ("env:NO", "not set")]:
        with pytest.raises(config.ConfigError, match=f"^The secret {source} cannot be read: [^:]*{cause}"):
            config.Secret(source, tmp_path).reveal()


@pytest.mark.parametrize(
    "text",
    ["${TOKEN}", "$TOKEN", "{{ token }}", "/run/secrets/token", "./token", "$(cat token)", "<token>", "a://${P}@b"],
)
def test_a_placeholder_never_becomes_a_secret(tmp_path, text):
    words = complaint(tmp_path, ("env:SITESWITCH_ROWS_PASSWORD", text))
    assert "`places.east.rows[0].password` looks like a placeholder" in words
    with pytest.raises(config.ConfigError, match="env:NAME"):
        config.Secret(text).reveal()


def test_a_placeholder_in_a_variable_is_refused_and_an_odd_secret_is_not(monkeypatch):
    monkeypatch.setenv("SECRET", "${TOKEN}")
    with pytest.raises(config.ConfigError, match="env:SECRET holds a placeholder"):
        config.Secret("env:SECRET").reveal()
    monkeypatch.setenv("SECRET", "$ecret")
    assert config.Secret("env:SECRET").reveal() == "$ecret"
    for odd in ("/K7MDENG/bPxRfiCY+z", "pa$$word", "$2b$12$abc", "a<b>c", "100%25%"):
        assert config.Secret(odd).reveal() == odd


def test_an_authority_may_have_comments_in_any_script_but_must_have_a_certificate(tmp_path):
    pem, path = trustme.CA().cert_pem.bytes().decode(), tmp_path / "ca.pem"
    path.write_text(f"# Főtanúsítvány\n{pem}", encoding="utf-8-sig", newline="\r\n")
    assert len(ssl.create_default_context(cadata=config.authority(path)).get_ca_certs()) == 1
    for unusable in (b"", pem.encode("utf-16"), ssl.PEM_cert_to_DER_cert(pem)):
        path.write_bytes(unusable)
        with pytest.raises(config.ConfigError, match="holds no certificate"):
            config.authority(path)


def test_the_manual_names_every_setting():
    manual = (Path(__file__).parents[2] / "docs/configuration.md").read_text()
    sections = config.Section.__subclasses__() + config.Store.__subclasses__()
    settings = {field.name for section in sections for field in msgspec.structs.fields(section)}
    assert {name for name in settings if not re.search(rf"[`.]{name}\b", manual)} == set()


@pytest.mark.parametrize(
    ("old", "new"),
    [
        *(("siteswitch@db.east", f"siteswitch:{word}@db.east") for word in ("hun/ter2", "12/hunter2", "a/b?hunter2")),
        *(("?sslmode=", f"?{name}=hunter2&sslmode=") for name in ("password", "pass%77ord", "sslpassword")),
        ("https://s3.east", "https://key:hunter2@s3.east"),
    ],
)
def test_a_secret_in_a_url_is_refused_and_not_quoted(tmp_path, old, new):
    assert "may hold no secret" in (words := complaint(tmp_path, (old, new)))
    assert "ter2" not in words


def test_a_user_s_name_may_have_an_at_sign():
    config.RowsConfig(primary="postgresql://db1:5432,[::1]:5432/app?user=ann@corp", password=config.Secret(""))


def test_a_list_of_hosts_may_have_ipv6_addresses():
    database = Database("postgresql://ann@[::1]:5432,db2,[::2]/app?sslmode=require", config.Secret(""), "public")
    assert database.name == "PostgreSQL at [::1]:5432,db2,[::2]/app"
    assert database.urls == [f"postgresql://ann@{host}/app?sslmode=require" for host in ("[::1]:5432", "db2", "[::2]")]


def test_the_order_in_which_a_file_lists_its_nodes_means_nothing():
    names = ["auditor-2", "auditor-10"]
    for order in (names, names[::-1]):
        assert list(config.Place({}, auditors=dict.fromkeys(order, config.Node("host:1"))).auditors) == names
