DROP TABLE IF EXISTS lineages, spellings;  -- They outlast `pg_restore --clean` of an earlier dump.
CREATE TABLE lineages (
    relation regclass PRIMARY KEY, since bigint NOT NULL DEFAULT 0, history jsonb[] NOT NULL DEFAULT '{}',
    traded boolean NOT NULL DEFAULT false, misplaced boolean NOT NULL DEFAULT false, excused boolean NOT NULL DEFAULT false,
    dropped text[] NOT NULL DEFAULT '{}', dropped_as_writer text[] NOT NULL DEFAULT '{}');
CREATE TABLE spellings (type regtype, spelling text, member text NOT NULL, PRIMARY KEY (type, spelling));
CREATE INDEX IF NOT EXISTS unplaced_miscomputed ON unplaced (kind, name) WHERE problem LIKE 'its generated column %';
