"""The metrics of all a gateway's workers, as one page.

Each worker's series have its number. A sum would fall whenever one was too busy to answer, and so pass for a restart.
"""

from collections.abc import Iterable, Mapping

from prometheus_client import Metric, generate_latest
from prometheus_client.parser import text_string_to_metric_families
from prometheus_client.registry import Collector


class _Labelled(Collector):
    def __init__(self, pages: Mapping[int, bytes]) -> None:
        self._pages = pages

    def collect(self) -> Iterable[Metric]:
        families: dict[str, Metric] = {}
        for worker, page in self._pages.items():
            for part in text_string_to_metric_families(page.decode()):
                family = families.setdefault(part.name, Metric(part.name, part.documentation, part.type))
                for sample in part.samples:
                    family.add_sample(sample.name, sample.labels | {"worker": str(worker)}, sample.value)
        return families.values()


def joined(pages: Mapping[int, bytes]) -> bytes:
    """Of each worker's own page, by its number."""
    return generate_latest(_Labelled(pages))
