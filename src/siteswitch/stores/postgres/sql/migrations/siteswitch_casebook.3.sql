ALTER TABLE operations ADD position bigint NOT NULL DEFAULT 0;
DROP INDEX operations_started_idx, operations_started_idx1;
CREATE INDEX ON operations (position, started);
CREATE INDEX ON operations (position, started) WHERE NOT routine;
DROP FUNCTION IF EXISTS save(bytea, bigint, double precision, bytea, boolean);
