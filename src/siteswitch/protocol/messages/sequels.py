"""Calls to the scribe about a transaction's sequel: the writes that the application makes just after its commit."""

from siteswitch.protocol.messages import Call


class BeginSequel(Call[bool]):
    """Sent before the commit. False if a switch is about to fence, and otherwise a switch waits for its end."""

    name: str


class KeepSequel(Call[None]):
    """It is still at work. One that is not heard of for some seconds has died with its process."""

    name: str


class EndSequel(Call[None]):
    name: str
