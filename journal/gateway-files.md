# S3 on the guard's files

With SQL behind the [gateway](gateway.md), an unchanged application still wrote its uploads straight to a bucket, outside every promise. The guard had whole files only: no MD5, no time, no range and no listing by prefix.

## Decisions

**What S3 tells of a file is its row's data** (`protocol/objects.py`). So it is journaled, copied and repaired with the file, and nothing stored changes its format.
The description repeats the body's digest, since a program that uses the library could read a key and store the same data beside other bytes.

**A range is checked by blocks.**

| Option | A file of 1 GiB, read in boto3's ranges of 8 MiB |
| --- | --- |
| The guard's `get`, which hashes the whole body | 128 GiB are read. |
| Passing the range on unchecked | 1 GiB, but a damaged body would be served. |
| Keeping checked copies on the gateway's disk | 1 GiB before the first byte, at each gateway, and a cache to bound and to clear of deleted files |
| **A SHA-256 for each MiB, in the row** | 1 GiB, and 32 KiB of row |

An adopted file has no such digests. A gateway learns them the first time that it reads the file whole, and keeps those of 1,024 files.
A bad block in the middle of an answer opens the file again at that block, which has the harness fetch the other site's copy. If that fails, the connection is dropped.

**Parts wait in a temporary file.** To stage them in the site's bucket would let any gateway take any part. But each byte would be stored twice, the scrubber and `audit` would need to know of the parts, and something would have to sweep them.
A gateway runs beside its application, and a temporary file goes with its process. The price is that a restart ends the uploads under way, with `NoSuchUpload`.

**A listing asks for losses before it scans.** In the other order, a repair could restore a file after the scan had passed it, and release its loss before the question. `rclone sync` would then delete that file's backup.

**Only what is known is accepted.** A route names every parameter that it may have, and a list names every `x-amz-` header. `PUT ?acl` therefore cannot replace a file with its XML, and nobody who asks for encryption is told that it worked.

**The signature is checked against the decoded request,** from which botocore's signer computes it again. What is acted on is thus what was signed, however it was escaped.
Every `x-amz-` header must be signed: with an unsigned `x-amz-copy-source`, the holder of one presigned PUT could copy any file to a name that he may read.
Version 2 signs no listing's prefix, so it is taken only in a URL, and only for a file. It is there because boto3 still presigns with it by default.

**CRC-32C and CRC-64 come from `anycrc`.** `awscrt` has them too, but botocore changes its signers when it finds that package, also in an application that only imports the guard.

## What we got wrong

An independent check with boto3 found that signatures, names, listings and ranges held, and that these did not. All are fixed.

- The [delete of an absent file](bugs/s3-acknowledged-a-refused-delete.md) was acknowledged with no tombstone.
- A write's idempotency key had its body's digest. So a copy that was resent after its source had changed took effect again, even after a delete.
- A resent conditional delete got 404, since the gateway looked for the ETag before the guard saw the resend.
- A checksum in a presigned URL's query was signed, and never compared.

Rereading also showed that the checksum of a completed upload was compared with its XML.

## Cost

Two runs of `bench gateway`, on 32 cores at loads of about 60 and 28. The ratios differ by more than they miss or meet the target. The client is obstore, with 32 small files at a time, or four parts.

| | Garage alone | The guard | The gateway | Of the guard's (target 70%) | The gateway's CPU, in ms |
| --- | --- | --- | --- | --- | --- |
| Puts of 16 KB a second | 226, 384 | 147, 186 | 159, 190 | 108%, 102% | 3.9, 3.6 each |
| First reads of 16 KB a second | 607, 1,106 | 807, 1,014 | 446, 755 | 55%, 74% | 1.35, 1.03 each |
| A put of 1 GiB, in MiB/s | 93, 225 | 72, 98 | 55, 68 | 76%, 69% | 12.7, 15.1 a MiB |
| A read of 1 GiB, in MiB/s | 204, 207 | 144, 183 | 137, 97 | 95%, 53% | 3.1, 5.7 a MiB |

The gateway's memory peaked at 183 MiB. One core here does 473 MiB/s of MD5 and 1,325 of SHA-256. A signed upload needs one pass of the first and three of the second, which is 4.4 ms a MiB, and a read needs 0.75.
All but one of an upload's passes run in threads, so that parts are hashed side by side and SQL is not held up. One run with all hashing on the event loop put the large file at 28 MiB/s, 60% of the guard's, while the load rose from 26 to 80. Its small reads made 40%.
