"""The configuration file: places, nodes, stores and kinds of key."""

from siteswitch.config.loading import load
from siteswitch.config.mistakes import ConfigError
from siteswitch.config.secrets import Secret, authority
from siteswitch.config.settings import (
    Address,
    Adopt,
    BlobsConfig,
    BodyStore,
    Bucket,
    CacheConfig,
    Config,
    ContentConfig,
    Hook,
    Kind,
    Node,
    Place,
    Retention,
    Role,
    RowsConfig,
    Section,
    Store,
    Tls,
    Token,
    split_address,
)

__all__ = [
    "Address",
    "Adopt",
    "BlobsConfig",
    "BodyStore",
    "Bucket",
    "CacheConfig",
    "Config",
    "ConfigError",
    "ContentConfig",
    "Hook",
    "Kind",
    "Node",
    "Place",
    "Retention",
    "Role",
    "RowsConfig",
    "Secret",
    "Section",
    "Store",
    "Tls",
    "Token",
    "authority",
    "load",
    "split_address",
]
