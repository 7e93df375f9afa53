-- Sequences that no column owns. Nothing says which rows hold their numbers, so the last row of every transaction carries
-- how far each has counted, among its `numbers` and under the empty name. Otherwise they are kept as sequences.sql keeps the others.

CREATE TABLE loose (sequence regclass PRIMARY KEY, name text NOT NULL, parity integer NOT NULL);

CREATE VIEW loose_sequences AS
SELECT l.*, seqincrement AS increment, seqmax AS most, seqcache AS cached
FROM loose l, LATERAL (SELECT * FROM pg_sequence WHERE seqrelid = sequence OFFSET 0) s;

-- Null if there are none.
CREATE FUNCTION loose_numbers() RETURNS jsonb LANGUAGE plpgsql AS $$
BEGIN
    RETURN (SELECT jsonb_object_agg(name, greatest(highest_drawn(sequence), last_number(sequence))) FROM loose_sequences);
END $$;

CREATE FUNCTION take_loose_numbers(numbers jsonb) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    PERFORM note_drawn(sequence, reached), pass_number(sequence, reached, parity)
    FROM loose_sequences, CAST(numbers->>name AS bigint) reached WHERE reached >= coalesce(highest_drawn(sequence), reached);
END $$;

-- Puts right those that are `used`, and notes how far the writer's have counted.
CREATE FUNCTION mend_loose(used regclass[], lockable regclass[]) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    PERFORM mend_sequence(sequence, parity, sequence = ANY (lockable)) FROM loose_sequences WHERE sequence = ANY (used);
    PERFORM note_drawn(sequence, last_number(sequence)) FROM loose_sequences, fence WHERE sequence = ANY (used) AND writable;
END $$;

CREATE FUNCTION tend_loose(own_parity integer) RETURNS void LANGUAGE plpgsql WITH SETTINGS SET lock_timeout = '200ms' AS $$
DECLARE
    every_one regclass[] := ARRAY(SELECT sequence FROM loose_sequences);
BEGIN
    UPDATE loose SET parity = own_parity WHERE parity <> own_parity;
    PERFORM mend_loose(every_one, every_one);
    DELETE FROM drawn WHERE sequence = ANY (every_one) AND number < highest_drawn(sequence);
END $$;

-- Keeps these and no others. One that is let go counts by 1 again, from above the number that was the other site's.
CREATE FUNCTION keep_loose(kept oid[], names text[], own_parity integer) RETURNS void LANGUAGE plpgsql
WITH SETTINGS SET lock_timeout = '200ms' AS $$
DECLARE
    gone regclass;
BEGIN
    FOR gone IN SELECT sequence FROM loose_sequences WHERE sequence::oid <> ALL (kept) AND increment = 2 LOOP
        EXECUTE format('ALTER SEQUENCE %s INCREMENT BY 1', gone);
        PERFORM nextval(gone);
    END LOOP;
    DELETE FROM loose;
    INSERT INTO loose SELECT *, own_parity FROM unnest(kept, names);
    PERFORM tend_loose(own_parity);
END $$;

-- One that an adopted column has let go of stays kept for as long as an adopted table's default draws on it.
CREATE FUNCTION keep_disowned(defined oid[]) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    INSERT INTO loose SELECT seqrelid, substr(kind_by_name(seqrelid), 7), min(parity)
    FROM pg_sequence JOIN pg_depend ON (refclassid, refobjid, classid) = ('pg_class'::regclass, seqrelid, 'pg_attrdef'::regclass)
    JOIN pg_attrdef d ON d.oid = objid JOIN adopted ON relation = adrelid AND enforced
    WHERE seqrelid = ANY (defined) AND (seqincrement = 2 OR highest_drawn(seqrelid) IS NOT NULL)
      AND NOT EXISTS (SELECT FROM sequences q JOIN adopted a USING (relation) WHERE q.sequence = seqrelid AND a.enforced OFFSET 0)
    GROUP BY seqrelid ON CONFLICT (sequence) DO NOTHING;
END $$;
