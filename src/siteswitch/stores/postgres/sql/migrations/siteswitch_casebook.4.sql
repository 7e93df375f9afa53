ALTER TABLE findings ADD moved boolean NOT NULL DEFAULT false;
ALTER TABLE counts ADD moved bigint NOT NULL DEFAULT 0;
CREATE TABLE records (
    key bytea,
    operation bytea,
    version bigint,
    stage integer NOT NULL,
    finding text NOT NULL,
    state text NOT NULL,
    packed bytea NOT NULL,
    change bigint NOT NULL,
    moved boolean NOT NULL DEFAULT false,
    PRIMARY KEY (key, operation, version)
);
CREATE INDEX ON records (change);
CREATE INDEX ON records (key, operation) WHERE state IN ('open', 'conflict');
CREATE INDEX ON records (moved) WHERE state = 'conflict';
CREATE INDEX ON findings (key, operation) WHERE state IN ('open', 'conflict');
INSERT INTO records SELECT key, operation, version, stage, finding, state, packed, change FROM findings;
ALTER TABLE findings DROP change;

-- Release 0.4.0 filed a key's second finding of damage as `damage/more`, which is the first item of a MessagePack array.
WITH spilled AS (DELETE FROM records WHERE operation = 'damage/more' RETURNING *)
INSERT INTO records
SELECT key, 'damage', version, stage, finding, state, overlay(packed PLACING '\xa6'::bytea || 'damage' FROM 2 FOR 12), change
FROM spilled ON CONFLICT DO NOTHING;
DELETE FROM findings WHERE operation IN ('damage', 'damage/more');
INSERT INTO findings
SELECT DISTINCT ON (key) key, operation, version, stage, finding, state, packed FROM records WHERE operation = 'damage'
ORDER BY key, state = 'open' DESC, state = 'conflict' DESC, state = 'removed' AND finding IN ('lost', 'maybe_lost'), version DESC;
DELETE FROM counts WHERE operation IN ('damage', 'damage/more');
INSERT INTO counts
SELECT operation, finding, state, count(*) FROM findings WHERE operation = 'damage' GROUP BY operation, finding, state;
