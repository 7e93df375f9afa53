ALTER TABLE adopted ADD verified jsonb, ADD copied boolean NOT NULL DEFAULT true;
ALTER TABLE adopted ALTER copied SET DEFAULT false;
ALTER SEQUENCE undone_at RENAME TO trailed_at;
ALTER SEQUENCE trailed_at SET UNLOGGED;
CREATE TABLE placings AS SELECT 0::bigint AS count;
CREATE TABLE drawn (sequence regclass NOT NULL, number bigint NOT NULL);
CREATE INDEX ON drawn (sequence, number);
