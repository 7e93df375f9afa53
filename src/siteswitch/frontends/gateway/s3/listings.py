"""ListObjects, in both of its versions."""

import time
from urllib.parse import quote

from aiohttp import web

from siteswitch.frontends.gateway.s3.calls import Call
from siteswitch.frontends.gateway.s3.documents import Error, number, respond
from siteswitch.guard.files import File, Files
from siteswitch.protocol.keys import MAX_NAME_BYTES

PARAMETERS = "list-type prefix delimiter max-keys encoding-type marker start-after continuation-token fetch-owner"
MOST = 1000


async def list_files(files: Files, call: Call) -> web.Response:
    query, bucket, is_second = call.query, call.key[0], call.query.get("list-type") == "2"
    prefix, delimiter, token = (query.get(name, "") for name in ("prefix", "delimiter", "continuation-token"))
    marker, encoding = query.get("start-after" if is_second else "marker", ""), query.get("encoding-type") or None
    after = _name_in(token) if token else marker
    most = min(number(query.get("max-keys", str(MOST)), "max-keys", range(1 << 31)), MOST)
    if encoding not in (None, "url") or max(len(prefix.encode()), len(after.encode())) > MAX_NAME_BYTES:
        raise Error(400, "InvalidArgument", f"The encoding must be url, and a name may have {MAX_NAME_BYTES} bytes.")
    page = await files.page(bucket, prefix, delimiter, after, most)

    def shown(name: str) -> str:
        return quote(name) if encoding else name

    def entry(file: File) -> dict[str, object]:
        known = {"LastModified": timestamp(file.description.modified), "ETag": file.description.etag, "Size": file.size}
        return {"Key": shown(file.name), **known, "StorageClass": "STANDARD"}

    fields = {"Name": bucket, "Prefix": shown(prefix), "Delimiter": shown(delimiter) or None, "MaxKeys": most}
    fields |= {"EncodingType": encoding, "IsTruncated": bool(page.next)}
    if is_second:
        fields |= {"KeyCount": len(page.files) + len(page.folders), "StartAfter": shown(marker) or None}
        fields |= {"ContinuationToken": token or None, "NextContinuationToken": page.next.encode().hex() or None}
    else:
        fields |= {"Marker": shown(marker), "NextMarker": shown(page.next) or None}
    folders = [{"Prefix": shown(folder)} for folder in page.folders]
    return respond("ListBucketResult", {**fields, "Contents": list(map(entry, page.files)), "CommonPrefixes": folders})


def timestamp(seconds: float) -> str:
    return time.strftime("%Y-%m-%dT%H:%M:%S.000Z", time.gmtime(seconds))


def _name_in(token: str) -> str:
    try:
        return bytes.fromhex(token).decode()
    except ValueError:
        raise Error(400, "InvalidArgument", "The continuation token is not one of this gateway's.") from None
