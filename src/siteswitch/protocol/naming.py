"""How messages name a shard or a cache node, so that an operator never acts on its neighbour.

Both count from 0, as the configuration's `rows[0]`, the option `--cell` and the API's `cell` do. Some stored records
count from 1, and no message shows those numbers.
"""


def shard_name(index: int) -> str:
    return f"shard {index}"


def cache_node_name(index: int) -> str:
    return f"cache node {index}"
