"""What a process says of itself: its release, the configuration that it has loaded, and the nodes out of its reach."""

import contextlib
from datetime import UTC, datetime
from importlib import metadata

from cryptography import x509

from siteswitch.config import Config, ConfigError, Place, load
from siteswitch.config.exposure import exposures
from siteswitch.config.fingerprint import Digests, local_settings, nodes_key, shared_settings
from siteswitch.config.secrets import secrets_in
from siteswitch.network.calls import Network, Unreachable
from siteswitch.network.rotation import TOKENS, in_use
from siteswitch.payload import why_no_temporary_file
from siteswitch.protocol.cases import Problem
from siteswitch.protocol.levels import LEVEL
from siteswitch.protocol.messages.readiness import Describe, Process
from siteswitch.protocol.rollout import SHARD_ORDER, UNLOADABLE, quoted
from siteswitch.runtime.latest import Latest
from siteswitch.runtime.tasks import Tasks, together
from siteswitch.site import programs

VERSION = metadata.version("siteswitch")
ANSWER_S = 2.5
_AGAIN_S = 1.0


async def describe(network: Network, config: Config, node: str, local: Digests) -> Process | str:
    """The node's own words, or why there are none."""
    if node not in config.whole.node_names():
        return "the configuration no longer lists it"
    *_, at = config.whole.find(node)
    try:
        process = await network.call(node, Describe(local), ANSWER_S)
    except Unreachable as error:
        reason = str(error).removeprefix(f"{node}: ")
        return f"nothing answers at {at.address}" if reason.startswith("no connection") else reason
    return process if process.name == node else f"its address, {at.address}, leads to {process.name}"


def _days_left(chain: bytes, authorities: bytes) -> int | None:
    """Of a certificate, or of its authority if that comes first. Of several authorities, the newest counts."""

    def ends(text: bytes) -> list[datetime]:
        return [each.not_valid_after_utc for each in x509.load_pem_x509_certificates(text)]

    with contextlib.suppress(ValueError):
        return (min(*ends(chain), max(ends(authorities))) - datetime.now(UTC)).days
    return None


def _reorders_shards(loaded: Config, edited: Config) -> bool:
    def indexes(config: Config) -> dict[str, tuple[str, int]]:
        return {shard.primary: (site, n) for site in config.sites for n, shard in enumerate(config.places[site].rows)}

    before = indexes(loaded)
    return loaded.sites == edited.sites and any(before.get(url, at) != at for url, at in indexes(edited).items())


def _lacking_secrets(config: Config) -> dict[str, dict[str, str]]:
    def lacking(place: Place) -> dict[str, str]:
        stores = {"rows": place.rows, "content": place.content, "blobs": place.blobs, "cache": place.cache}
        return {store: lack for store, given in stores.items() for one in secrets_in(given) if (lack := one.lack)}

    return {name: lacking(config.places[name]) for name in config.sites} if len(config.sites) > 2 else {}


class Introspection:
    def __init__(self, config: Config, name: str, place: str, role: str, network: Network, tasks: Tasks) -> None:
        self._config, self._network, self._edition = config.whole, network, config.edition
        self._name, self._place, self._role = name, place, role
        self._shared, self.local = shared_settings(config), self._local_settings(config)
        self._tokens = dict(config.tokens)
        self._stamp, self._in_file = (0, 0), Digests()
        self._files = Latest(tasks, self._look_at_files)
        self._doubted: list[str] = []
        self._unreachable = Latest(tasks, self._try_doubted)

    async def describe(self, controllers: Digests) -> Process:
        """Only the addresses that differ from a neighbouring controller's are tried, so at rest nothing is."""
        if controllers:
            self._doubted = [
                node
                for name, place in self._config.places.items()
                for role, nodes in place.nodes().items()
                if role == "keeper" or name == self._place
                if controllers.get(nodes_key(name, role)) != self.local.get(nodes_key(name, role))
                for node in nodes
            ]
        unreachable = await self._unreachable.get(_AGAIN_S) if self._doubted else None
        if (self._tokens, self._edition) != (self._config.tokens, self._config.edition):  # Those change in place.
            self._tokens, self._edition = dict(self._config.tokens), self._config.edition
            self._shared, self.local = shared_settings(self._config), self._local_settings(self._config)
        identity = self._name, self._place, self._role, VERSION
        process = Process(*identity, self._shared, self.local, self._changes(), unreachable or {}, level=LEVEL)
        process.lacks = _lacking_secrets(self._config)
        process.days_left, process.own_problems = await self._files.get(_AGAIN_S, _AGAIN_S) or (None, [])
        return process

    async def _look_at_files(self) -> tuple[int | None, list[Problem]]:
        """The days that the certificates in use have left, and what is wrong with those files and its programs."""
        config, contexts = self._config, in_use(self._config.tls) if self._config.tls.cert_file else []
        fix = "Make the files that `tls` names fit each other. Until then the process could not be restarted."
        problems = [
            Problem("certificate", f"The earlier one stays in use: {misfit}", fix)
            for misfit in {context.misfit for context in contexts if context.misfit}
        ]
        if TOKENS.misfit:
            problems.append(Problem("tokens", f"The earlier ones stay in use: {TOKENS.misfit}", "Mend that file."))
        if self._role == "auditor" and (why := why_no_temporary_file()):
            problem = f"Large bodies cannot be copied, since no temporary file can be written: {why}."
            problems.append(Problem("temporary directory", problem, "Make room there."))
        if self._role == "controller":
            problems += [*programs.of_renderers(config), *programs.of_hooks(config)]
        elif self._role == "auditor" and any(kind.render_at_standby for kind in config.kinds.values()):
            problems += programs.of_renderers(config)
        days = (_days_left(*loaded) for loaded in {tuple(context.loaded) for context in contexts} if loaded)
        return min((left for left in days if left is not None), default=None), problems

    async def _try_doubted(self) -> dict[str, str]:
        doubted, config = self._doubted, self._config
        answers = zip(doubted, await together(describe(self._network, config, n, {}) for n in doubted), strict=True)
        return {node: config.find(node)[2].address for node, answer in answers if isinstance(answer, str)}

    def _local_settings(self, config: Config) -> Digests:
        return local_settings(config, controller=self._role == "controller")

    def _changes(self) -> str:
        if (path := self._config.source) is None:
            return ""
        try:
            if (stamp := ((found := path.stat()).st_mtime_ns, found.st_size)) != self._stamp:
                self._stamp, edited = stamp, load(path)
                if refusal := next(exposures(edited), None):
                    raise ConfigError(refusal)
                self._in_file = shared_settings(edited) | self._local_settings(edited)
                if _reorders_shards(self._config, edited):
                    self._in_file[SHARD_ORDER] = ""
        except (OSError, ConfigError):
            self._stamp = 0, 0
            return UNLOADABLE
        now, then = self._in_file, self._shared | self.local
        return quoted(key for key in sorted({*now, *then}) if now.get(key) != then.get(key))
