"""The library that an application uses for its reads and writes. docs/guard.md describes it."""

from siteswitch.adoption.connections.transactions import Transaction
from siteswitch.adoption.connections.views import View
from siteswitch.config import Config, ConfigError
from siteswitch.config import load as load_config
from siteswitch.guard.errors import (
    ConditionFailed,
    GuardError,
    InvalidRequest,
    Missing,
    NotFound,
    OutcomeUnknown,
    Overtaken,
    Refused,
    Unavailable,
    WrongSite,
)
from siteswitch.guard.guard import Guard, connect
from siteswitch.guard.read.found import Found
from siteswitch.guard.read.held import Form
from siteswitch.guard.read.listing import Listed, Listing
from siteswitch.guard.sync import SyncGuard, connect_sync
from siteswitch.guard.write.uploads import Arrival
from siteswitch.guard.write.writes import Receipt
from siteswitch.payload import Payload
from siteswitch.protocol.keys import Condition, Key
from siteswitch.protocol.shares import Share
from siteswitch.protocol.versions import epoch_of
from siteswitch.protocol.versions import parse as parse_version
from siteswitch.protocol.versions import show as show_version

__all__ = [
    "Arrival",
    "Condition",
    "ConditionFailed",
    "Config",
    "ConfigError",
    "Form",
    "Found",
    "Guard",
    "GuardError",
    "InvalidRequest",
    "Key",
    "Listed",
    "Listing",
    "Missing",
    "NotFound",
    "OutcomeUnknown",
    "Overtaken",
    "Payload",
    "Receipt",
    "Refused",
    "Share",
    "SyncGuard",
    "Transaction",
    "Unavailable",
    "View",
    "WrongSite",
    "connect",
    "connect_sync",
    "epoch_of",
    "load_config",
    "parse_version",
    "show_version",
]
