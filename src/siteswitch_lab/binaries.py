"""The pinned servers, fetched once into a per-user cache. A filled cache needs no network."""

import asyncio
import hashlib
import os
import shutil
import ssl
import subprocess
import tempfile
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from siteswitch_lab.errors import LabError
from siteswitch_lab.folder import write_private
from siteswitch_lab.locks import locked
from siteswitch_lab.progress import step

CACHE_VARIABLE = "SITESWITCH_LAB_CACHE"

_PACKAGES = (
    "postgresql=18.6",
    "valkey-server=9.1",
    "garage=2.2",
    "openjdk=17",
    "maven=3.9",
    "etcd=3.4",
    "rclone=1.73",
)
OLDER_POSTGRES = {"16": "postgresql=16.14", "17": "postgresql=17.10"}
_POM = Path(__file__).with_name("cassandra.pom.xml")
_COPY_JARS = "org.apache.maven.plugins:maven-dependency-plugin:3.8.1:copy-dependencies"
_IN_PARALLEL = ("-Daether.dependencyCollector.impl=bf", "-Dmaven.artifact.threads=16")


def prefix() -> Path:
    """Where the servers are. Other pins give another folder, so two versions of the lab can share a cache."""
    return _folder("servers", " ".join(_PACKAGES).encode() + _POM.read_bytes())


def _folder(name: str, pins: bytes) -> Path:
    default = Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache") / "siteswitch"
    return Path(os.environ.get(CACHE_VARIABLE) or default).absolute() / f"{name}-{hashlib.sha256(pins).hexdigest()[:8]}"


def program(name: str) -> str:
    return str(prefix() / "bin" / name)


def postgres(major: str) -> Path:
    """The folder of that version's programs. An older one is fetched when it is first wanted."""
    return fetch_other(OLDER_POSTGRES[major]) if major in OLDER_POSTGRES else prefix() / "bin"


def cassandra_jars() -> Path:
    return prefix() / "cassandra"


def fetch() -> Path:
    """Install the servers unless they are there. Any number of processes may call this at once."""
    return _fetch(prefix(), _PACKAGES, _install_cassandra)


def fetch_other(package: str) -> Path:
    """The folder of programs of a pinned package that most labs do without, such as `redis-server=8.8`."""
    return _fetch(_folder(package.partition("=")[0], package.encode()), [package]) / "bin"


def _fetch(folder: Path, packages: Sequence[str], finish: Callable[[Path, Path], None] | None = None) -> Path:
    complete = folder / "complete"
    if complete.exists():
        if not (original := Path(complete.read_text())).exists():
            raise LabError(f"The servers in {folder} run only at {original}. Move them back, or remove the folder.")
        return folder
    folder.parent.mkdir(parents=True, exist_ok=True)
    with locked(folder.with_suffix(".lock")):
        if not complete.exists():
            shutil.rmtree(folder, ignore_errors=True)
            with tempfile.TemporaryDirectory(dir=folder.parent) as downloads:
                with ThreadPoolExecutor() as thread:  # The caller's thread may be running a loop of its own.
                    thread.submit(asyncio.run, _install_packages(packages, folder, Path(downloads))).result()
                if finish:
                    finish(folder, Path(downloads))
            os.sync()
            write_private(complete, str(folder)).chmod(0o644)
    return folder


async def _install_packages(packages: Sequence[str], folder: Path, downloads: Path) -> None:
    import rattler

    try:
        with step("Choosing the servers' packages"):
            records = await rattler.solve(
                ["conda-forge"],
                packages,
                gateway=rattler.Gateway(cache_dir=downloads / "index"),
                virtual_packages=rattler.VirtualPackage.detect(),
            )
        with step("Fetching the servers"):
            await rattler.install(records, folder, cache_dir=downloads / "packages", execute_link_scripts=False)
    except Exception as error:  # rattler's errors share no base class
        raise LabError(f"The servers could not be fetched from conda-forge: {error}") from error


def _install_cassandra(folder: Path, downloads: Path) -> None:
    trust = downloads / "trust.p12"
    trust.write_bytes(_system_trust_for_java())
    environment = {
        "JAVA_HOME": str(folder / "lib/jvm"),
        "MAVEN_OPTS": f"-Djavax.net.ssl.trustStore={trust.name} -Djavax.net.ssl.trustStorePassword=public",
    }
    shutil.copy(_POM, downloads / "pom.xml")
    options = [
        f"-Dmaven.repo.local={downloads}/maven",
        f"-DoutputDirectory={cassandra_jars()}",
        "-DincludeScope=runtime",
    ]
    with step("Fetching Cassandra"):
        maven = subprocess.run(
            [program("mvn"), "--batch-mode", "--quiet", *_IN_PARALLEL, *options, _COPY_JARS],
            cwd=downloads,
            env=os.environ | environment,
            capture_output=True,
            text=True,
        )
    if maven.returncode:
        raise LabError(f"Cassandra could not be fetched from Maven Central:\n{(maven.stdout + maven.stderr)[-2000:]}")


def _system_trust_for_java() -> bytes:
    """This Java brings its own list of authorities, which lacks any that the machine's owner has added."""
    from cryptography import x509
    from cryptography.hazmat.primitives.serialization import BestAvailableEncryption, pkcs12

    system = ssl.create_default_context()
    certificates = [
        pkcs12.PKCS12Certificate(x509.load_der_x509_certificate(der), hashlib.sha256(der).hexdigest().encode())
        for fields, der in zip(system.get_ca_certs(), system.get_ca_certs(binary_form=True), strict=True)
        if fields["serialNumber"] != "00"  # A few old roots have this, which the library no longer takes.
    ]
    return pkcs12.serialize_java_truststore(certificates, BestAvailableEncryption(b"public"))
