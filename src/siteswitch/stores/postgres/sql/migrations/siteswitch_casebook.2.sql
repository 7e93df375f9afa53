-- A conflict named its stranded write only in its note, the last of a MessagePack array of 7. Add it as the eighth item.
UPDATE findings f SET packed = '\x98'::bytea || substr(f.packed, 2) || '\xcf'::bytea
                               || int8send(named.version[1]::bigint << 43 | named.version[2]::bigint)
FROM (
    SELECT key, operation, regexp_match(
        encode(substr(packed, position('\xa8'::bytea || 'conflict'::bytea IN substr(packed, skipped)) + skipped), 'escape'),
        'the stranded write is ([0-9]+)-([0-9]+)') AS version
    -- The names of the operation and the key come first, and may hold any text.
    FROM findings, LATERAL (SELECT length(operation) + length(key)) AS names (skipped)
    WHERE state = 'conflict' AND get_byte(packed, 0) = 151
) named
WHERE (f.key, f.operation) = (named.key, named.operation) AND named.version IS NOT NULL;
