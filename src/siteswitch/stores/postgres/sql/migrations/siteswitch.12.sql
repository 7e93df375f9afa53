ALTER TABLE revisions ADD request bytea, ADD origin bigint, ADD basis bigint;
ALTER TABLE stranded ADD request bytea, ADD origin bigint, ADD basis bigint;
ALTER TABLE losses ADD basis bigint NOT NULL DEFAULT 0;
ALTER TYPE write ADD ATTRIBUTE basis bigint, ADD ATTRIBUTE waived bigint[];
CREATE INDEX ON requests ((version + 0));
DROP FUNCTION judge(write, heads);
CREATE TABLE undone (version bigint PRIMARY KEY);
ALTER TABLE marks DROP CONSTRAINT marks_pkey, ADD PRIMARY KEY (lane, slice, version), SET (vacuum_truncate = off);
