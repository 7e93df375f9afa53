"""A switch whose new site has fallen silent. That site runs it and has its record, so the old site must end it."""

from siteswitch.operations.moves import await_scribe
from siteswitch.operations.run import Ended
from siteswitch.protocol.messages.moves import Inquire
from siteswitch.protocol.moves import Checked
from siteswitch.protocol.operations import Operation
from siteswitch.site import Site

_ASK_S = 1.5


async def has_aborted(site: Site, switch: Operation) -> bool:
    """Whether this site takes writes, and the switch can no longer move them. If so, its pause is noted.

    No controller of the other site answers. Its scribe may be going on without them, and is then left to.
    """
    places, journal, checked = site.config.places, site.journal, Checked.of(switch)
    if journal.state.writer != site.name or journal.state.operation != checked.after:
        return False
    theirs = await journal.ask(Inquire(switch.id), _ASK_S, nodes=list(places[site.peer_name].scribes))
    if any(progress and progress.outcome in (None, "done") for progress in theirs.values()):
        return False
    # A scribe that has been told this hands nothing over. One that restarts opens a new epoch, which does as well.
    words = await journal.ask(Inquire(switch.id, cancel=True), _ASK_S, nodes=list(places[site.name].scribes))
    state = await await_scribe(site, _ASK_S)
    if not state or state.writer != site.name or checked.is_overtaken(state):
        return False
    if not checked.is_barred(state, words):
        return False
    pauses = [word.pause_s for word in words.values() if word and word.pause_s is not None]
    switch.write_pause_seconds = max(pauses, default=0 if state.epoch == checked.epoch else None)
    return True


def aborted(target: str) -> Ended:
    return Ended("aborted", f"The switch was aborted: {target} stopped answering.", "See `status`.")
