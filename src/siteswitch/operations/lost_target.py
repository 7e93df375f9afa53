"""A switch whose new site has fallen silent. That site runs it and has its record, so the old site must end it."""

import asyncio
from itertools import dropwhile

from siteswitch.operations import trial, way_back
from siteswitch.operations.moves import await_scribe
from siteswitch.operations.pause import Fire
from siteswitch.operations.run import Ended, Run
from siteswitch.operations.status.survey import Survey
from siteswitch.protocol.messages.moves import Inquire
from siteswitch.protocol.moves import MAX_PAUSE_S, Checked, trial_s, way_back_of
from siteswitch.protocol.operations import FENCE, HOLD, STOP_JOBS, Operation
from siteswitch.runtime import clock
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


def has_gone_back(site: Site, switch: Operation) -> bool:
    """If so, that is noted."""
    if gone_back := site.journal.state.operation == way_back_of(switch.id):
        switch.trial_failure = switch.trial_failure or f"{site.peer_name} took over, but took no writes."
    return gone_back


async def try_writes(run: Run, survey: Survey) -> str | None:
    """Tries the other site, to which the switch has moved the writes, in place of its own controllers.

    Returns why it takes none, or "" if the switch is not to go back. None if that cannot be told now: only its
    auditors' own word counts, since the sites may be cut off from each other.
    """
    site, switch = run.site, run.operation
    if switch.outcome or switch.part_of or await run.unattended_s() is None:
        return ""
    if not await trial.after_switch(site, survey, switch.id, trial_s(_down_s(run), MAX_PAUSE_S)):
        return ""
    reported = [found for found in (await survey.ask(site.peer_name, "write")).problems if found.severity == "outage"]
    return trial.failure(site.peer_name, reported) if reported else None


def _down_s(run: Run) -> float:
    """At most for so long, by the record that the other site's controller has left."""
    steps = dropwhile(lambda step: step.name not in (STOP_JOBS, HOLD, FENCE), run.refresh().steps)
    return sum(step.seconds for step in steps) + (run.operation.held_s or 0) + (run.left_for_s() or 0)


async def end(run: Run, fire: Fire) -> Ended:
    """For a controller of the old site, which has taken the switch over."""
    site, switch = run.site, run.operation
    if switch.trial_failure is None:
        await fire(run, ("resume",))
        if switch.has_step(STOP_JOBS):
            switch.write_pause_seconds = _down_s(run)
        return Ended("aborted", f"The switch was aborted: {site.peer_name} stopped answering.", "See `status`.")

    async def go_back() -> Ended:
        start = await run.unattended_s() is not None and site.journal.state.operation == switch.id
        began, down_s = clock.now(), _down_s(run)
        ending = await way_back.go_back(run, down_s, start=start)
        switch.write_pause_seconds = down_s + clock.now() - began if start else None
        return ending

    return (await asyncio.gather(go_back(), fire(run, ("resume",))))[0]
