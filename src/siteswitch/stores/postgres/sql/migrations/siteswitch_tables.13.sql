DROP FUNCTION IF EXISTS observe(text, text);
DROP TABLE IF EXISTS loose CASCADE;  -- It outlasts `pg_restore --clean` of an earlier dump.
CREATE TABLE loose (sequence regclass PRIMARY KEY, name text NOT NULL, parity integer NOT NULL);
