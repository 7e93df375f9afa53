"""Reads the usual page of a listing with one pattern. Building its tree of XML would be most of a comparison's work.

It gives a page only if it has understood every entry. Any other answer is left to the XML parser.
"""

import re

Traits = dict[str, tuple[int, str]]
"""By name, in the listing's order, each object's size and ETag."""

_QUOTE = '(?:&quot;|&#34;|")?+'
_ENTRIES = re.compile(
    r"<Contents><Key>([\w./=-]++)</Key><LastModified>[^<]*+</LastModified>"
    rf"<ETag>{_QUOTE}([\w-]++){_QUOTE}</ETag>(?:<Checksum\w++>\w*+</Checksum\w++>)*+<Size>(\d{{1,18}}+)</Size>",
    re.ASCII,
).findall


def skim(answer: bytes) -> Traits | None:
    text = answer.decode("latin-1")
    if not text[-100:].rstrip().endswith("</ListBucketResult>"):
        return None
    if "<EncodingType>url<" in text:
        text = text.replace("%2F", "/").replace("%3D", "=")
    entries = _ENTRIES(text)
    return (
        {name: (int(size), etag) for name, etag, size in entries} if len(entries) == text.count("<Contents") else None
    )
