"""A load over more keys than can be read first. A key that no run has written is taken to be as the lab loaded it."""

from pathlib import Path

from siteswitch_lab import seed
from siteswitch_lab.folder import Folder
from siteswitch_lab.judge.record import SEED, Call, Key, Tail


class Written:
    """The keys that such runs have written on a lab. It keeps a list of their records, which must stay."""

    def __init__(self, lab: Folder, run: Path) -> None:
        listed = lab.run / "records"
        with listed.open("a") as file:
            print(run, file=file)
        self._tails, self._keys = [Tail(Path(line)) for line in listed.read_text().splitlines()], set[Key]()

    def keys(self) -> list[Key]:
        self._keys.update((call.kind, call.key) for tail in self._tails for call in tail.new_writes())
        return sorted(self._keys, key=lambda key: (key[0], len(key[1]), key[1]))


def as_loaded(key: Key, listable_files: int) -> Call:
    """What a read of it would have found."""
    number = int(key[1].rpartition("-")[2])
    if key[0] == "media":
        return Call("GET", *key, "", "opening", status=200, write=SEED, version=seed.file_version(number))
    media = tuple(f"File-{file}" for file in seed.listed_files(number, listable_files))
    return Call("GET", *key, "", "opening", status=200, write=SEED, version=seed.page_version(number), media=media)
