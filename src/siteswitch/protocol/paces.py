"""How often a site's many processes call its few central ones.

A call costs the scribe or a keeper about the same whatever it holds. So a large site calls more rarely, and the number
of calls stops growing. Up to two relays and twenty cells, each pace is at its quickest.
"""


def beat_s(relays: int) -> float:
    """Between a relay's packets to the scribe, and between the scribe's to a keeper."""
    return min(max(relays / 450, 0.006), 0.035)


def confirm_every_s(relays: int) -> float:
    """The least time between a holder's renewals, each of which confirms the deletes seen so far."""
    return min(max(relays / 125, 0.04), 0.1)


def read_every_s(cells: int) -> float:
    """Between an auditor's reads of the journal, once it has caught up."""
    return min(max(cells / 400, 0.05), 0.2)


def ask_all_cells_every_s(cells: int) -> float:
    """Between a repair's looks at the keys that its rows list. Each cell asks every other."""
    return min(max(cells / 20, 0.25), 3)


def check_links_every_s(cells: int) -> float:
    """Between a reading process's queries at one cell about doubted links. Its reads are spread over all cells, so
    without a pause each would have queries of its own."""
    return min(cells / 250, 0.25)
