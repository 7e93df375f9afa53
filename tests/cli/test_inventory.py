"""`init --hosts`: what it writes, what it keeps, and what it refuses. tests/packaging starts a deployment from it."""

import hashlib
import json
import os
import re
import shlex
import shutil
import subprocess
import sys
from datetime import UTC, datetime, timedelta

import pytest
import yaml
from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization

from siteswitch import config
from siteswitch.cli.orders import rehearse
from siteswitch.config.fingerprint import local_settings, shared_settings
from siteswitch.deployment import certificates
from siteswitch.deployment.writing import write

SECRETS = {
    "rows.password": "r0ws \"#'$é",
    **{f"{s}.{k}-key": f"{s}-{k}-1" for s in ("east", "west") for k in ("access", "secret")},
}
MACHINES = [f"{site}-{letter}" for site in ("east", "west") for letter in ("a", "b", "c", "app")] + ["witness"]


def command(folder, *words):
    return subprocess.run([sys.executable, "-m", "siteswitch", *words], cwd=folder, capture_output=True, text=True)


@pytest.fixture
def hosts(tmp_path):
    assert command(tmp_path, "init", "--hosts", "hosts.toml").returncode == 0
    for name, secret in SECRETS.items():
        (tmp_path / name).write_text(f"{secret}\r\n", encoding="utf-8-sig")
    (tmp_path / "stores-ca.pem").write_bytes(certificates.new_authority(certificates.new_key()))
    (tmp_path / re.search(r'packages = \["(.*)"', (tmp_path / "hosts.toml").read_text())[1]).write_text("a wheel")
    return tmp_path / "hosts.toml"


@pytest.fixture
def out(tmp_path):
    return tmp_path / "out"


def program(name):
    return shutil.which(name, path=f"{os.environ['PATH']}:/usr/sbin") or pytest.skip(f"{name} is not on PATH")


def edit(path, old, new):
    assert old in path.read_text()
    path.write_text(path.read_text().replace(old, new))


def contents(folder):
    return {str(path.relative_to(folder)): path.read_bytes() for path in folder.rglob("*") if path.is_file()}


def changed(before, after):
    return {name for name in before.keys() | after.keys() if before.get(name) != after.get(name)}


def test_the_example_gives_every_machine_the_same_valid_configuration(hosts, out):
    done = command(hosts.parent, "init", "--hosts", "hosts.toml", "--out", "out", "--json")
    assert json.loads(done.stdout)["machines"] == MACHINES
    assert command(out, "check", "--offline").returncode == 0
    loaded = [config.load(out / "machines" / name / "siteswitch.toml") for name in MACHINES]
    assert all(shared_settings(one) == shared_settings(loaded[0]) for one in loaded)
    assert all(local_settings(one, controller=True) == local_settings(loaded[0], controller=True) for one in loaded)
    assert loaded[0].find("west-b-scribe")[2].address == "b.west.example.org:7200"
    assert loaded[0].places["west"].rows[0].password.reveal() == SECRETS["rows.password"]
    assert loaded[0].token.reveal() == config.load(out / "siteswitch.toml").token.reveal()
    assert not any(path.stat().st_mode & 0o077 for path in out.rglob("*"))
    assert sum(b"timer" in data for name, data in contents(out).items() if name.endswith("/units")) == 1


def test_a_machine_gets_only_the_secrets_that_it_uses(hosts, out):
    edit(hosts, 'password = "file:rows.password"', 'password = "typed-in-the-inventory"')
    edit(hosts, "machines.east-c = {", 'machines.edge = { host = "edge", runs = ["balancer"] }\nmachines.east-c = {')
    write(hosts, out)

    def holders(secret):
        return {name.split("/")[0] for name, data in contents(out / "machines").items() if secret.strip() in data}

    controllers, applications = {"east-a", "east-b", "west-a", "west-b"}, {"east-app", "west-app"}
    assert holders((out / "secrets/ca.key").read_bytes()) == set()
    assert holders((out / "secrets/tokens.oncall.secret").read_bytes()) == controllers
    assert holders((out / "secrets/gateway.secret_key").read_bytes()) == applications
    assert holders(b"typed-in-the-inventory") == controllers | applications
    assert holders(b"PRIVATE KEY") == set(MACHINES)


def test_running_it_again_changes_only_what_the_edit_asks_for(hosts, out):
    write(hosts, out)
    first = contents(out)
    hosts.write_text(hosts.read_text(), encoding="utf-8-sig", newline="\r\n")
    write(hosts, out)
    assert contents(out) == first
    edit(hosts, "witness.example.org", "2001:db8::7")
    edit(hosts, "machines.west-c", "machines.west-d")
    write(hosts, out)
    assert changed(first, contents(out)) & {name for name in first if name.startswith("secrets/")} == {
        f"secrets/machine.{name}.{ending}" for name in ("witness", "west-c") for ending in ("pem", "key")
    }
    assert not (out / "machines/west-c").exists() and not list(out.glob("secrets/machine.west-c.*"))
    assert config.load(out / "siteswitch.toml").find("witness-keeper")[2].address == "[2001:db8::7]:7100"


def test_a_certificate_is_renewed_before_check_warns_of_it(hosts, out, monkeypatch):
    with monkeypatch.context() as patch:
        patch.setattr(certificates, "_LIFE", timedelta(days=31))
        write(hosts, out)
    write(hosts, out)
    renewed = x509.load_pem_x509_certificate((out / "machines/witness/secrets/node.pem").read_bytes())
    assert renewed.not_valid_after_utc > datetime.now(UTC) + timedelta(days=360)


def test_the_authority_is_replaced_in_three_runs_and_each_trusts_the_one_before(hosts, out):
    def run():
        write(hosts, out)
        held = out / "machines/east-a/secrets"
        return x509.load_pem_x509_certificate((held / "node.pem").read_bytes()), (held / "ca.pem").read_bytes()

    def trusts(bundle, certificate):
        (hosts.parent / "trusted").write_bytes(bundle)
        (hosts.parent / "shown").write_bytes(certificate.public_bytes(certificates.serialization.Encoding.PEM))
        verify = ["openssl", "verify", "-x509_strict", "-CAfile", "trusted", "shown"]
        return subprocess.run(verify, cwd=hosts.parent, capture_output=True).returncode == 0

    runs, new = [run()], certificates.new_authority(key := certificates.new_key())
    for name, data in (("ca.pem", runs[0][1] + new), ("ca.key", key), ("ca.pem", new)):
        (out / "secrets" / name).write_bytes(data)
        runs.append(run())
        assert trusts(runs[-1][1], runs[-2][0]) and trusts(runs[-2][1], runs[-1][0])
    assert not trusts(runs[-1][1], runs[0][0])
    assert runs[-1][0].public_key() != runs[0][0].public_key()
    for name in ("ca.key", "ca.pem"):
        (out / "secrets" / name).unlink()
        with pytest.raises(config.ConfigError, match="Put them back"):
            write(hosts, out)


@pytest.mark.parametrize(
    ("old", "new", "named"),
    [
        ('"keeper", "balancer"', '"keeper", "balancr"', "Did you mean `balancer`?"),
        ("b.east.example.org", "A.east.example.org", "2 machines have the host `a.east.example.org`"),
        ("b.east.example.org", "b.east.example.org:22", "with no port"),
        ("b.east.example.org", "b\\nExecStart=/bin/evil", "a host's name"),
        ("machines.west-a", "machines.east-a", "2 machines have the name `east-a`"),
        ("machines.west-a ", 'machines."../a" ', "may have only letters"),
        ('"scribe", ', "", "No machine of `places.east` runs a scribe"),
        ('org", runs = ["keeper"]', 'org", runs = ["keeper", "scribe"]', "so it is a witness"),
        ('runs = ["gateway"]', 'runs = ["guard"]', "Add clients"),
        ('app.west.example.org", runs = ["gateway"]', 'app.west.example.org"', "one balancer cannot serve"),
        ("file:east.secret-key", "file:missing", "`places.east.blobs.secret_key`: The secret file:missing cannot be"),
        ("file:east.secret-key", "${SECRET}", "placeholder"),
        ("file:east.secret-key", " spaced", "begins or ends with a space"),
        ("https://s3.east", "http://s3.east", "without TLS"),
        ('oncall = "operator"', 'oncall = "viewer"', "has no operator"),
        ("first_writer", "first_writter", "Did you mean `first_writer`?"),
        ("format = 1", 'format = 1\ntoken = "x"', "`token` is written for each machine"),
        ("format = 1", "format = 1\ngateway = 3", "`gateway`"),
        ("[places.witness]", "[places.witness]\nkeepers.k.address = 'a:1'", "Put `keeper` in a machine's `runs`"),
        ("py3-none-any.whl", "none.whl", "No such file"),
        ('any.whl"]', 'any.whl", "./shop"]', "'./shop', which no machine would find"),
        ('any.whl"]', 'any.whl", "shop @ file:///srv/shop"]', "which no machine would find"),
        ("packages = [", 'packages = ["django"] # ', "lacks siteswitch's wheel"),
        ("web = [8000]", "web = [9000]", "east-app.web` has port 9000, which its gateway uses"),
        ('"balancer"]', '"balancer"], web = [8080]', "has port 8080, which its balancer uses"),
        ("web = [8000]", "web = [8000, 8000]", "has port 8000 twice"),
        ("b.east.example.org", "0.0.0.0", "by which the other machines reach it"),
        ("b.east.example.org", "10.0.0.256", "neither a name nor an IP address"),
        ("b.east.example.org", "10.0.5", "neither a name nor an IP address"),
    ],
)
def test_a_mistake_is_named_and_nothing_is_written(hosts, out, old, new, named):
    edit(hosts, old, new)
    with pytest.raises(config.ConfigError, match=re.escape(named)):
        write(hosts, out)
    assert not out.exists()


def test_it_overwrites_no_inventory_and_no_folder_of_another_use(hosts, out):
    before = contents(hosts.parent)
    assert command(hosts.parent, "init", "--hosts", "hosts.toml").returncode == 3
    refusal = command(hosts.parent, "init", "--hosts", "hosts.toml", "--out", ".")
    assert (refusal.returncode, "holds other files" in refusal.stderr) == (2, True)
    assert contents(hosts.parent) == before


@pytest.mark.parametrize(
    ("machine", "servers"),
    [
        ('runs = ["gateway"], web = [8000]', ["west-west-app-8000 app.west.example.org:8000 port 7600"]),
        (
            "web = [80, 81]",
            ["west-west-app-81 app.west.example.org:81", "east-east-app-80 app.east.example.org:80 backup"],
        ),
        ("web = [80, 81], cell = 0", ["west-0-1 app.west.example.org:81", "east-0-0 app.east.example.org:80 backup"]),
    ],
    ids=["gateway", "guard", "cells"],
)
def test_haproxy_and_prometheus_accept_their_settings(hosts, out, machine, servers):
    edit(hosts, 'runs = ["gateway"], web = [8000]', machine)
    write(hosts, out)
    text = (out / "machines/west-c/haproxy.cfg").read_text()
    assert all(f"    server {server}\n" in text for server in servers)
    assert not re.search(r"server west-.* backup|web-0", text)
    assert ("proc.cells int(1)" in text and "proc.members int(2)" in text) == ("cell" in machine)
    # The check would look the example's names up.
    (local := hosts.with_name("local.cfg")).write_text(re.sub(r"app\.\w+\.example\.org", "127.0.0.1", text))
    subprocess.run([program("haproxy"), "-c", "-f", local], check=True)
    subprocess.run([program("promtool"), "check", "config", out / "prometheus/prometheus.yml"], check=True)
    jobs = yaml.safe_load((out / "prometheus/prometheus.yml").read_text())["scrape_configs"]
    nodes, guards = ({at for group in job["static_configs"] for at in group["targets"]} for job in jobs)
    loaded = config.load(out / "siteswitch.toml")
    assert nodes == {loaded.find(name)[2].http for name in loaded.node_names()}
    assert {at.partition(":")[0] for at in guards} == {"app.east.example.org", "app.west.example.org"}


def authority_of_another_tool(out, days=3650, *, may_sign=True):
    """Its identifier is a shortened SHA-256, as in RFC 7093."""
    key, now = serialization.load_pem_private_key(pem := certificates.new_key(), None), datetime.now(UTC)
    name = x509.Name.from_rfc4514_string("CN=second")
    builder = x509.CertificateBuilder(name, name, key.public_key(), 1, now - timedelta(9), now + timedelta(days))
    builder = builder.add_extension(x509.BasicConstraints(may_sign, None), critical=True)
    builder = builder.add_extension(x509.KeyUsage(*[False] * 5, True, *[False] * 3), critical=True)
    builder = builder.add_extension(x509.SubjectKeyIdentifier(hashlib.sha256(pem).digest()[:20]), critical=False)
    with (out / "secrets/ca.pem").open("ab") as bundle:
        bundle.write(builder.sign(key, hashes.SHA256()).public_bytes(serialization.Encoding.PEM))
    (out / "secrets/ca.key").write_bytes(pem)


def test_an_authority_of_another_tool_signs_certificates_that_verify(hosts, out):
    write(hosts, out)
    authority_of_another_tool(out)
    write(hosts, out)
    verify = ["openssl", "verify", "-x509_strict", "-CAfile", "ca.pem", "node.pem"]
    subprocess.run(verify, cwd=out / "machines/witness/secrets", check=True)


@pytest.mark.parametrize("flaw", [{"days": -1}, {"may_sign": False}], ids=["expired", "no authority"])
def test_an_authority_that_no_node_would_accept_is_refused(hosts, out, flaw):
    write(hosts, out)
    authority_of_another_tool(out, **flaw)
    before = contents(out)
    with pytest.raises(config.ConfigError, match="No node would accept"):
        write(hosts, out)
    assert contents(out) == before


def test_a_token_that_returns_to_the_inventory_gets_a_new_secret(hosts, out):
    write(hosts, out)
    first = (out / "secrets/tokens.dashboard.secret").read_text()
    for old, new in (("dashboard =", "board ="), ("board =", "dashboard =")):
        edit(hosts, old, new)
        write(hosts, out)
    assert (out / "secrets/tokens.dashboard.secret").read_text() != first


def test_a_certificate_names_the_address_that_the_application_calls(hosts, out):
    edit(hosts, "web = [8000]", 'web = [8000], local = "172.17.0.1"')
    write(hosts, out)
    verify = ["openssl", "verify", "-verify_ip", "172.17.0.1", "-CAfile", "ca.pem", "node.pem"]
    subprocess.run(verify, cwd=out / "machines/east-app/secrets", check=True)


def test_a_wheel_is_copied_with_its_extras(hosts, out):
    edit(hosts, 'any.whl"]', 'any.whl[django]", "shop >= 2"]')
    write(hosts, out)
    [wheel] = (out / "machines/witness/packages").glob("*.whl")
    assert wheel.with_name("requirements.txt").read_text() == f"./{wheel.name}[django]\nshop >= 2\n"


def test_a_gateway_apart_from_the_application_is_refused_beside_a_balancer(hosts, out):
    edit(hosts, 'runs = ["gateway"], ', "")
    edit(hosts, '"balancer"]', '"balancer", "gateway"]')
    with pytest.raises(config.ConfigError, match="each application's own gateway"):
        write(hosts, out)


@pytest.mark.parametrize("local", ["", ', local = "0.0.0.0"', ', local = "::"'])
def test_each_guard_is_scraped_at_its_machine(hosts, out, local):
    edit(hosts, 'runs = ["gateway"]', f'runs = ["guard"]{local}')
    edit(hosts, "# clients", "clients")
    write(hosts, out)
    _, guards = yaml.safe_load((out / "prometheus/prometheus.yml").read_text())["scrape_configs"]
    assert guards["static_configs"][0]["targets"] == ["app.east.example.org:7501"]
    unit = (out / "machines/east-app/systemd/siteswitch-guard@.service").read_text()
    assert "--http app.east.example.org:7501" in unit


def test_the_daily_rehearsal_needs_no_login_at_the_standby(hosts, out):
    write(hosts, out)
    unit = (out / "machines/east-a/systemd/siteswitch-rehearse.service").read_text()
    words = shlex.split(re.search(r"ExecStart=.* rehearse (.*)", unit)[1])
    assert rehearse.make_context("rehearse", words).params["accept_untried"]
