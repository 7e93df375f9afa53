ALTER TABLE adopted ADD verified jsonb, ADD copied boolean NOT NULL DEFAULT false,
    ADD leads boolean NOT NULL DEFAULT false;
UPDATE adopted SET copied = whole;
CREATE TABLE befores (kind text, name text, image jsonb, PRIMARY KEY (kind, name));
ALTER SEQUENCE undone_at RENAME TO trailed_at;
ALTER SEQUENCE trailed_at SET UNLOGGED;
CREATE TABLE placings AS SELECT 0::bigint AS count;
CREATE TABLE drawn (sequence regclass NOT NULL, number bigint NOT NULL);
CREATE INDEX ON drawn (sequence, number);
CREATE TABLE notes (key bytea, version bigint, body jsonb NOT NULL, arrived boolean NOT NULL, PRIMARY KEY (key, version));
CREATE FUNCTION keep_notes() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
CREATE TRIGGER siteswitch_notes AFTER INSERT ON siteswitch.revisions FOR EACH ROW
WHEN (substr(NEW.key, 1, 6) = 'table:' AND substr(NEW.data, 1, 8) = '{"notes"') EXECUTE FUNCTION keep_notes();
ALTER TABLE siteswitch.revisions ENABLE ALWAYS TRIGGER siteswitch_notes;
