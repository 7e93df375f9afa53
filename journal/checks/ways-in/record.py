"""Records clients of both gateways and of Django under faults: `record.py FOLDER SCENE [WORD]...`.

The scenes are in scenes.py. A word is `ha`, `names`, or NAME=JSON for an option of `Lab.up`. With `store_tls=true` the
gateways' clients use TLS too. `judge.py FOLDER` holds the record to the promises.
"""

import contextlib
import hashlib
import http.client
import itertools
import json
import os
import random
import shutil
import signal
import subprocess
import sys
import threading
import time
import tomllib
from pathlib import Path
from urllib.parse import quote

os.environ["AWS_EC2_METADATA_DISABLED"] = "true"

import boto3
import names
import psycopg
import scenes
import tomli_w
from botocore.config import Config
from botocore.exceptions import BotoCoreError, ClientError

from siteswitch_lab import configs
from siteswitch_lab.lab import Lab

SITES = ("east", "west")
ACCOUNTS = 300
SCHEMA = f"""
CREATE USER shop PASSWORD 'secret';
GRANT CREATE ON SCHEMA public TO shop;
SET ROLE shop;
CREATE TABLE accounts (id int PRIMARY KEY, balance bigint NOT NULL);
CREATE SEQUENCE numbers;
CREATE TABLE ledger (id text PRIMARY KEY, a int REFERENCES accounts, b int REFERENCES accounts, amount int,
  number bigint DEFAULT nextval('numbers') UNIQUE);
CREATE TABLE scratch (id text PRIMARY KEY);
CREATE TABLE items (id text PRIMARY KEY);
CREATE TABLE parts (id bigserial PRIMARY KEY, item text NOT NULL REFERENCES items ON DELETE CASCADE);
CREATE INDEX ON parts (item);
CREATE TABLE documents (id text PRIMARY KEY, file text NOT NULL);
INSERT INTO accounts SELECT n, 0 FROM generate_series(1, {ACCOUNTS}) n;
"""
LOOK = """SELECT (SELECT sum(balance)::int FROM accounts), ARRAY(SELECT id FROM ledger WHERE id = ANY(%s::text[])),
  ARRAY(SELECT id FROM items WHERE id = ANY(%s::text[])),
  ARRAY(SELECT item FROM parts WHERE item = ANY(%s::text[])), ARRAY(SELECT id FROM scratch)"""
FINAL = """SELECT (SELECT json_agg(t ORDER BY id) FROM accounts t), (SELECT json_agg(t ORDER BY id) FROM ledger t),
  ARRAY(SELECT id FROM items ORDER BY 1), ARRAY(SELECT item FROM parts ORDER BY id),
  ARRAY(SELECT id FROM scratch ORDER BY 1), ARRAY(SELECT id FROM documents ORDER BY 1)"""
now = time.monotonic


def body_of(id, size):
    return (head := f"{id} {size}\n".encode()) + hashlib.shake_128(head).digest(size)


def id_of(body):
    """The write that made this body, or "torn"."""
    with contextlib.suppress(ValueError):
        id, size = body[: body.index(b"\n")].decode().split()
        if body == body_of(id, int(size)):
            return id
    return "torn"


def any_size():
    return min(int(random.lognormvariate(10.5, 1.7)), 6_000_000)


class Shop:
    def __init__(self, lab, folder):
        self.lab, self.processes, self.writer = lab, {}, "east"
        self.out, self.lock, self.stop = (folder / "record.jsonl").open("w"), threading.Lock(), threading.Event()
        self.ids, self.local = itertools.count(), threading.local()
        self.transfers, self.items, self.documents, self.files = [], [], [], []
        self.hosts = {site: lab.nodes(site, "web")[0].host for site in SITES}
        self.paths, self.began, self.folder = {}, now(), folder
        self.tls, self.awake = configs.rows_tls(lab.folder), threading.Event()
        self.awake.set()
        self.configure()

    def configure(self):
        lab = self.lab
        for name in (None, *SITES):
            source = configs.path_of(lab.folder, name) if name else lab.config_path
            self.paths[name] = source.with_name(f"shop-{name or 'operator'}.toml")
            self.paths[name].touch(0o600)
            added = {"adopt": {"tables": ["*"]}, "gateway": {"access_key": "shop", "secret_key": "env:SHOP_KEY"}}
            self.paths[name].write_text(tomli_w.dumps(tomllib.loads(source.read_text()) | added))
        os.environ["SHOP_KEY"] = "k" * 40

    def note(self, **line):
        with self.lock:
            self.out.write(json.dumps(line) + "\n")

    def say(self, text):
        print(f"{now() - self.began:6.1f} {text}", flush=True)

    # The application's processes and the operator

    def admin(self, site):
        url = self.lab.config().places[site].rows[0].primary
        return psycopg.connect(url, password=self.lab.folder.secret("rows"), autocommit=True, connect_timeout=10)

    def open(self):
        for site in SITES:
            with self.admin(site) as admin:
                admin.execute(SCHEMA)
            self.start(site)
        while not all(self.call(site, port, "GET", "/readable")[0] == 200 for site in SITES for port in (7600, 8000)):
            assert now() - self.began < 120, "the application did not start"
            time.sleep(0.5)
        assert self.run("adopt", "--overwrite-standby")["outcome"] == "done"

    def start(self, site):
        host, place = self.hosts[site], self.lab.config().places[site]
        url = psycopg.conninfo.conninfo_to_dict(place.rows[0].primary)
        environment = os.environ | {
            "SECRET_KEY": "s" * 50,
            "PGHOST": url["host"],
            "PGPORT": url["port"],
            "PGTARGETSESSIONATTRS": "primary",
            "PGCONNECT_TIMEOUT": "2",
            "PGDATABASE": configs.DATABASE,
            "PGUSER": "shop",
            "PGPASSWORD": "secret",
            "REDIS_URL": f"redis://:{quote(self.lab.folder.secret('cache'), safe='')}@{place.cache.nodes[0]}/1",
            "SITESWITCH_CONFIG": str(self.paths[site]),
            "SITESWITCH_SITE": site,
        }
        ports = [f"--sql={host}:6432", f"--s3={host}:9000", f"--http={host}:7600", *self.gateway_options]
        if self.tls:
            ports += [f"--cert-file={self.lab.folder.cert_file}", f"--key-file={self.lab.folder.key_file}"]
            environment |= {f"PG{name.upper()}": value for name, value in self.tls.items()}
            environment["REDIS_URL"] = f"rediss{environment['REDIS_URL'][5:]}?ssl_ca_certs={self.lab.folder.ca_file}"
        for name, words, env in (
            ("gateway", ["siteswitch", "-c", self.paths[site], "gateway", f"--site={site}", *ports], None),
            (
                "django",
                ["gunicorn", "shop", f"--bind={host}:8000", "--threads=16", f"--pythonpath={Path(__file__).parent}"],
                environment,
            ),
        ):
            if (site, name) not in self.processes:
                with self.lab.log(f"{site}-{name}").open("ab") as log:
                    command = [sys.executable, "-m", *map(str, words)]
                    self.processes[site, name] = subprocess.Popen(
                        command, stdout=log, stderr=log, env=env, start_new_session=True
                    )

    gateway_options = os.environ.get("GATEWAY_OPTIONS", "").split()

    def signal(self, site, number, programs=("gateway", "django")):
        for name in programs:
            if process := self.processes.get((site, name)):
                os.killpg(process.pid, number)
                if number == signal.SIGKILL:
                    self.processes.pop((site, name)).wait()

    def fault(self, verb, *targets):
        """A fault of the lab. One of a whole site takes the application with it."""
        self.say(f"{verb} {' '.join(map(str, targets))}")
        self.note(op="fault", verb=verb, targets=targets, began=now())
        numbers = {"kill": signal.SIGKILL, "pause": signal.SIGSTOP, "resume": signal.SIGCONT}
        sites = [site for site in targets if site in SITES]
        for site in sites if verb == "kill" else ():
            self.signal(site, signal.SIGSTOP)
            (self.folder / f"down-{site}").touch()  # Its name servers go with it.
        for site in sites if verb == "start" else ():
            (self.folder / f"down-{site}").unlink(missing_ok=True)
        getattr(self.lab, verb)(*targets)
        for site in sites:
            if verb in numbers:
                self.signal(site, numbers[verb])
            elif verb == "start":
                self.start(site)

    def command(self, *words):
        command = [sys.executable, "-m", "siteswitch", "-c", str(self.paths[None]), *words]
        return subprocess.run(command, capture_output=True, text=True, timeout=330).stdout

    def run(self, *words):
        began = now()
        answer = json.loads(self.command(*words, "--json", "--yes"))
        self.note(op="order", words=words, began=began, ended=now(), answer=answer)
        told = {
            key: answer[key]
            for key in ("outcome", "writer", "complete", "write_pause_seconds", "counts", "reason")
            if answer.get(key)
        }
        self.say(f"{' '.join(words)} ({now() - began:.1f} s): {told}"[:600])
        return answer

    def await_ready(self):
        began = now()
        while now() - began < 120:
            sites = json.loads(self.command("status", "--json")).get("sites", {})
            if sites and all(site["ready"] for site in sites.values()):
                break
            time.sleep(1)
        self.say(f"problems: {[site['problems'] for site in sites.values()]}")

    def await_armed(self, site):
        """Whether an armed failover has made this site the writer. It is recorded like an order."""
        began = now()
        while (status := json.loads(self.command("status", "--json"))).get("writer") != site:
            if (status.get("disarmed") or {}).get("cause", "fired") != "fired" or now() - began > 40:
                self.say(f"it has not fired: {status.get('disarmed')}")
                return False
        while not (answer := json.loads(self.command("report", "--json"))).get("complete") and now() - began < 60:
            time.sleep(0.5)
        self.note(op="order", words=["armed"], began=began - 1, ended=now(), answer=answer | {"writer": site})
        self.say(f"the armed failover has fired ({now() - began:.1f} s): {answer.get('counts')}")
        return True

    def report(self, *words):
        lines = [json.loads(line) for line in self.command("report", "--format=jsonl", *words).splitlines()]
        self.note(op="report", began=now(), lines=lines)
        return lines

    # The clients. Each call ends "ok", "refused" or "unknown", as the manual tells its client.

    def call(self, site, port, method, path, body=None, seconds=12):
        with contextlib.closing(http.client.HTTPConnection(self.hosts[site], port, timeout=seconds)) as connection:
            try:
                connection.connect()
            except OSError:
                return 503, b"no connection"
            try:
                connection.request(method, path, body)
                answer = connection.getresponse()
                return answer.status, answer.read()
            except (OSError, http.client.HTTPException):
                return 0, b""

    @staticmethod
    def outcome(status):
        return "ok" if 200 <= status < 300 else "refused" if 300 <= status < 500 or status == 503 else "unknown"

    def sql(self, way, site, statements, read=False):
        if way == "django":
            status, body = self.call(site, 8000, "GET" if read else "POST", "/sql", json.dumps(statements))
            return self.outcome(status), status, json.loads(body)["rows"] if status == 200 else None
        held, committing = self.local.__dict__, False
        try:
            if site not in held or held[site].closed:
                held[site] = psycopg.connect(
                    host=self.hosts[site],
                    port=6432,
                    dbname=configs.DATABASE,
                    user="shop",
                    password="secret",
                    autocommit=True,
                    connect_timeout=3,
                    **self.tls,
                )
            if block := len(statements) > 1:
                held[site].execute(f"BEGIN ISOLATION LEVEL {random.choice(['READ COMMITTED', 'REPEATABLE READ'])}")
            committing = not block
            for text, values in statements:
                cursor = held[site].execute(text, values)
            rows, committing = cursor.fetchall() if cursor.description else [], True
            if block:
                held[site].execute("COMMIT")
            return "ok", "", rows
        except psycopg.Error as error:
            if site in held:
                with contextlib.suppress(psycopg.Error):
                    held[site].execute("ROLLBACK")
            return "unknown" if committing and error.sqlstate in (None, "08007") else "refused", error.sqlstate, None

    def s3(self, site, name, **arguments):
        try:
            answer = getattr(self.buckets[site], name)(Bucket="media", **arguments)
            self.local.etag = answer.get("ETag")
            return 200, answer["Body"].read() if "Body" in answer else answer
        except ClientError as error:
            return error.response["ResponseMetadata"]["HTTPStatusCode"], None
        except BotoCoreError:
            return 0, None

    def other(self, site):
        return SITES[site == "east"]

    def pick(self, elsewhere):
        return self.other(self.writer) if random.random() < elsewhere else self.writer

    def balance(self, site):
        self.call(site, 8000, "GET", "/writable", seconds=1)
        if self.call(site, 7600, "GET", "/writable", seconds=1)[0] == 200:
            self.writer = site
        time.sleep(0.1)

    def write_rows(self, way, op, id, statements):
        site, began = self.pick(0.05), now()
        outcome, code, rows = self.sql(way, site, statements)
        self.note(op=op, way=way, id=id, site=site, began=began, ended=now(), outcome=outcome, code=code, rows=rows)
        time.sleep(0.05 if outcome != "ok" else 0)
        return outcome

    def transfer(self, way):
        id, amount = f"t{next(self.ids)}", random.randrange(1, 1000)
        a, b = sorted(random.choices(range(1, ACCOUNTS + 1), [n**-0.6 for n in range(1, ACCOUNTS + 1)], k=2))
        self.transfers.append(id)
        change = "UPDATE accounts SET balance = balance + %s WHERE id = %s"
        entry = "INSERT INTO ledger VALUES (%s, %s, %s, %s) RETURNING number"
        self.write_rows(
            way, "transfer", id, [(change, [-amount, a]), (change, [amount, b]), (entry, [id, a, b, amount])]
        )

    def item(self, way):
        self.items.append(id := f"i{next(self.ids)}")
        parts = "INSERT INTO parts (item) VALUES (%s), (%s)"
        if (
            self.write_rows(way, "create", id, [("INSERT INTO items VALUES (%s)", [id]), (parts, [id, id])]) == "ok"
            and random.random() < 0.6
        ):
            for _ in range(3):
                if self.write_rows(way, "remove", id, [("DELETE FROM items WHERE id = %s", [id])]) == "ok":
                    break

    def truncate(self):
        way = random.choice(["gateway", "django"])
        self.items.append(id := f"s{next(self.ids)}")
        self.write_rows(way, "create", id, [("INSERT INTO scratch VALUES (%s)", [id])])
        time.sleep(0.5)
        while self.write_rows(way, "remove", id, [("TRUNCATE scratch", None)]) != "ok" and not self.stop.is_set():
            time.sleep(0.2)

    def look(self, way):
        transfers, items = (ids[-25:] + random.sample(ids, min(len(ids), 10)) for ids in (self.transfers, self.items))
        site, began = self.pick(0.5), now()
        outcome, code, rows = self.sql(way, site, [(LOOK, [transfers, items, items])], read=True)
        self.note(
            op="look",
            way=way,
            site=site,
            began=began,
            ended=now(),
            outcome=outcome,
            code=code,
            asked=transfers + items,
            rows=rows,
        )
        time.sleep(0.02)

    def write_file(self, way, key, delete=False, over=None, **condition):
        id, site, size, began = f"w{next(self.ids)}", self.pick(0.05), any_size(), now()
        if way == "django":
            status, _ = self.call(
                site, 8000, "DELETE" if delete else "PUT", f"/documents/{key}", None if delete else body_of(id, size)
            )
        elif delete:
            status, _ = self.s3(site, "delete_object", Key=key)
        elif random.random() < 0.1:
            status = self.put_in_parts(site, key, body_of(id, size), condition)
        else:
            status, _ = self.s3(site, "put_object", Key=key, Body=body_of(id, size), **condition)
        op, outcome = "delete" if delete else "put", self.outcome(status)
        self.note(
            op=op,
            way=way,
            id=id,
            key=key,
            size=size,
            over=over,
            site=site,
            began=began,
            ended=now(),
            outcome=outcome,
            code=status,
        )
        time.sleep(0.05 if outcome != "ok" else 0)
        return outcome

    def put_in_parts(self, site, key, body, condition):
        if not (upload := self.s3(site, "create_multipart_upload", Key=key)[1]):
            return 503
        named = {"Key": key, "UploadId": upload["UploadId"]}
        if not (part := self.s3(site, "upload_part", PartNumber=1, Body=body, **named)[1]):
            return 503
        parts = {"Parts": [{"PartNumber": 1, "ETag": part["ETag"]}]}
        return self.s3(site, "complete_multipart_upload", MultipartUpload=parts, **named, **condition)[0]

    def swap(self):
        """Rivals each replace the version that they have read, or create the file if there is none."""
        key = f"swapped-{int(now() / 4) * 2 + random.randrange(2)}"
        if key not in self.files[-200:]:
            self.files.append(key)
        found, code, etag = self.get("s3", key, self.writer)
        if code == 200:
            self.write_file("s3", key, over=found, IfMatch=etag)
        elif code == 404:
            self.write_file("s3", key, over="nothing", IfNoneMatch="*")
        time.sleep(0.05)

    def new_file(self, way):
        (self.documents if way == "django" else self.files).append(key := f"{way}-{next(self.ids)}")
        if self.write_file(way, key) == "ok" and random.random() < 0.3:
            self.write_file(way, key, delete=True)

    def hot_file(self):
        self.write_file("s3", f"hot-{int(random.paretovariate(0.7)) % 30}", delete=random.random() < 0.2)

    def get(self, way, key, site, sweep=None):
        began = now()
        status, body = (
            self.call(site, 8000, "GET", f"/documents/{key}")
            if way == "django"
            else self.s3(site, "get_object", Key=key)
        )
        found = id_of(body) if status == 200 else None
        self.note(
            op="get", way=way, key=key, site=site, began=began, ended=now(), code=status, found=found, sweep=sweep
        )
        return found, status, getattr(self.local, "etag", None)

    def read_file(self, way):
        if keys := self.documents if way == "django" else self.files:
            key = random.choice(keys[-12:] if random.random() < 0.7 else keys)
            self.get(
                way,
                f"hot-{int(random.paretovariate(0.7)) % 30}" if way == "s3" and random.random() < 0.5 else key,
                self.pick(0.5),
            )
        time.sleep(0.02)

    def sweep(self, site, name, last=0):
        """Reads the newest files, or all of them."""
        keys = [("django", key) for key in self.documents[-last:]] + [("s3", key) for key in self.files[-last:]]
        keys += [("s3", f"hot-{n}") for n in range(30)]
        threads = [
            threading.Thread(target=lambda n=n: [self.get(*key, site, name) for key in keys[n::6]]) for n in range(6)
        ]
        [thread.start() for thread in threads]
        [thread.join() for thread in threads]

    @contextlib.contextmanager
    def load(self):
        config = Config(
            retries={"total_max_attempts": 1},
            connect_timeout=3,
            read_timeout=12,
            proxies={},
            max_pool_connections=30,
            s3={"addressing_style": "path"},
        )
        keys = {
            "aws_access_key_id": "shop",
            "aws_secret_access_key": os.environ["SHOP_KEY"],
            "region_name": "us-east-1",
        }
        scheme, keys["verify"] = "https" if self.tls else "http", self.tls.get("sslrootcert")
        self.buckets = {
            site: boto3.client("s3", endpoint_url=f"{scheme}://{self.hosts[site]}:9000", config=config, **keys)
            for site in SITES
        }
        jobs = [(self.balance, site) for site in SITES] + [(self.hot_file,), (self.swap,)] * 3 + [(self.truncate,)]
        for way in ("gateway", "django"):
            jobs += [(self.transfer, way)] * 4 + [(self.item, way)] * 2 + [(self.look, way)] * 2
        for way in ("s3", "django"):
            jobs += [(self.new_file, way)] * 2 + [(self.read_file, way)] * 2

        def repeat(job, *arguments):
            while not self.stop.is_set() and (job == self.balance or self.awake.wait()):
                job(*arguments)

        threads = [threading.Thread(target=repeat, args=job, daemon=True) for job in jobs]
        [thread.start() for thread in threads]
        yield
        assert all(thread.is_alive() for thread in threads), "a client has died"
        self.stop.set()
        [thread.join(30) for thread in threads]

    def finish(self):
        end = now() + 90
        while json.loads(self.command("status", "--json")).get("at_risk_keys") != 0 and now() < end:
            time.sleep(1)
        time.sleep(2)
        for site in SITES:
            outcome, code, rows = self.sql("gateway", site, [(FINAL, None)])
            self.note(op="final", site=site, began=now(), outcome=outcome, code=code, rows=rows)
            self.sweep(site, "final")
        for words in (["conflicts", "list"], ["history"], ["status"], ["check"]):
            self.run(*words)
        self.report("--operation=damage")


if __name__ == "__main__":
    folder, scene, *rest = Path(sys.argv[1]), *sys.argv[2:]
    options = {"web": 1, "content": False, "size": "ha" if "ha" in rest else "small"}
    options |= {name: json.loads(value) for name, value in (word.split("=") for word in rest if "=" in word)}
    folder.mkdir(parents=True, exist_ok=True)
    if "names" in rest:
        names.use(folder)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    with Lab.up(folder / "lab", **options) as lab:
        shop = Shop(lab, folder)
        try:
            shop.open()
            with shop.load():
                time.sleep(4)
                getattr(scenes, scene)(shop)
                time.sleep(4)
            shop.finish()
        finally:
            shop.out.flush()
            for site in SITES:
                shop.signal(site, signal.SIGKILL)
    shutil.rmtree(folder / "lab/data")
