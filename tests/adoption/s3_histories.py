"""Seeded S3 calls on one file, and a search for an order that explains their answers."""

import hashlib
import math
import time
from dataclasses import dataclass
from functools import cache

from botocore.exceptions import ClientError

PLAIN = ("put", "put", "parts", "delete", "retag", "get", "get")
CONDITIONAL = ("create", "replace")
ABSENT, FAILED, UNKNOWN = "NoSuchKey", "PreconditionFailed", "unknown"


@dataclass
class Call:
    verb: str
    mark: str
    """Unique, as the bytes or the metadata that it writes."""
    over: str = ""
    """The bytes that a `replace` expects."""
    answer: object = UNKNOWN
    start: float = 0
    end: float = math.inf

    def send(self, bucket, name):
        self.start = time.monotonic()
        try:
            self.answer = self._send(bucket, name)
        except ClientError as error:
            if error.response["ResponseMetadata"]["HTTPStatusCode"] >= 500:
                return self
            self.answer = error.response["Error"]["Code"]
        self.end = time.monotonic()
        return self

    def _send(self, bucket, name):
        match self.verb:
            case "get":
                found = bucket.get_object(name)
                return found["Body"].read().decode(), found["Metadata"].get("tag")
            case "delete":
                bucket.delete_object(name)
            case "retag":
                source = f"{bucket.name}/{name}"
                bucket.copy_object(name, CopySource=source, MetadataDirective="REPLACE", Metadata={"tag": self.mark})
            case "parts":
                upload = {"UploadId": bucket.create_multipart_upload(name)["UploadId"]}
                etag = bucket.upload_part(name, PartNumber=1, Body=self.mark, **upload)["ETag"]
                parts = {"Parts": [{"PartNumber": 1, "ETag": etag}]}
                bucket.complete_multipart_upload(name, MultipartUpload=parts, **upload)
            case _:
                etag = f'"{hashlib.md5(self.over.encode()).hexdigest()}"'
                condition = {"create": {"IfNoneMatch": "*"}, "replace": {"IfMatch": etag}}.get(self.verb, {})
                bucket.put_object(name, Body=self.mark, **condition)
        return None

    def upon(self, file):
        """S3's answer, and the new file. A file is None, or its bytes, its tag and whether its ETag is an MD5."""
        match self.verb:
            case "get" | "retag" if not file:
                return ABSENT, None
            case "get":
                return file[:2], file
            case "retag":
                return None, (file[0], self.mark, True)
            case "delete":
                return None, None
            case "create" if file:
                return FAILED, file
            case "replace" if not file or file[0] != self.over or not file[2]:
                return FAILED, file
        return None, (self.mark, None, self.verb != "parts")


def has_an_order(calls):
    """Each call takes effect at one instant while it is under way. One with no answer may do so later, or never."""

    @cache
    def goes_on(left, file):
        first_end = min((calls[n].end for n in left), default=math.inf)
        return first_end == math.inf or any(
            calls[n].answer in (answer, UNKNOWN) and goes_on(left - {n}, after)
            for n in left
            if calls[n].start <= first_end
            for answer, after in [calls[n].upon(file)]
        )

    return goes_on(frozenset(range(len(calls))), None)
