-- A revision holds each value as text, which knows an enum's member by its label and a composite's by its place. If
-- that passed to another member, a site that had not run the change would read the writer's rows as other values.
-- So it may pass only once `adopt` has found it unused at both sites, and has copied the rows that had it.

-- Since `adopt`: each spelling that a type's members have had, and which member had it.
CREATE TABLE spellings (type regtype, spelling text, member text NOT NULL, PRIMARY KEY (type, spelling));

-- The members of the types that the adopted tables' columns are made of. A value with more or fewer fields does not parse,
-- so a field's spelling has their count.
CREATE FUNCTION watched_members(OUT type oid, OUT number bigint, OUT spelling text) RETURNS SETOF record LANGUAGE sql STABLE AS $$
    SELECT part, m.* FROM (
        SELECT DISTINCT types_in(atttypid) FROM (
            SELECT DISTINCT atttypid FROM adopted JOIN pg_attribute ON attrelid = relation WHERE enforced AND atttypid >= 16384) own
    ) used (part), LATERAL (
        SELECT oid::bigint, 'the label ' || quote_literal(enumlabel::text) FROM pg_enum WHERE enumtypid = part
        UNION ALL
        SELECT attnum, format('place %s of %s', row_number() OVER (ORDER BY attnum), count(*) OVER ()) FROM pg_attribute
        WHERE attrelid = (SELECT typrelid FROM pg_type WHERE oid = part) AND attnum > 0 AND NOT attisdropped) m
$$;

-- What `watch_altering` saw as the innermost command began.
CREATE FUNCTION before_altering() RETURNS jsonb LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN (SELECT name FROM pending WHERE xid = pg_current_xact_id() AND what = 'altering' ORDER BY length(kind) DESC, kind DESC LIMIT 1)::jsonb;
END $$;

CREATE FUNCTION members_before(OUT type oid, OUT number bigint, OUT spelling text) RETURNS SETOF record LANGUAGE sql STABLE AS $$
    SELECT * FROM jsonb_to_recordset(before_altering()->'members') m (type oid, number bigint, spelling text)
$$;

-- At the end of a command. A restore renumbers the members, so the record knows each by a name of its own.
CREATE FUNCTION expect_same_spellings() RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    altered oid;
    present spellings[];
    taken text;
BEGIN
    FOR altered IN
        SELECT DISTINCT m.type FROM members_before() m JOIN pg_type t ON t.oid = m.type
        JOIN pg_event_trigger_ddl_commands() ON objid = CASE classid WHEN t.tableoid THEN t.oid ELSE typrelid END
    LOOP
        INSERT INTO spellings SELECT type, spelling, gen_random_uuid() FROM members_before() WHERE type = altered
        ON CONFLICT ON CONSTRAINT spellings_pkey DO NOTHING;
        present := ARRAY(
            SELECT ROW(altered, now.spelling, coalesce(member, gen_random_uuid()::text))::spellings
            FROM watched_members() now LEFT JOIN members_before() was USING (type, number)
            LEFT JOIN spellings s ON (s.type, s.spelling) = (altered, was.spelling) WHERE now.type = altered);
        SELECT min(spelling) INTO taken FROM unnest(present) p JOIN spellings s USING (type, spelling) WHERE p.member <> s.member;
        IF taken IS NOT NULL THEN
            RAISE insufficient_privilege USING
                MESSAGE = format('siteswitch refuses to give %s in %s another meaning: the other site''s rows may have the earlier one',
                                 taken, altered::regtype),
                HINT = 'Run the earlier steps at both sites, then `siteswitch adopt`, and then this one.';
        END IF;
        INSERT INTO spellings SELECT * FROM unnest(present) ON CONFLICT ON CONSTRAINT spellings_pkey DO NOTHING;
    END LOOP;
END $$;

-- For `adopt`, when it has compared the tables at this version. One that has changed meanwhile keeps its types' record.
CREATE FUNCTION free_spellings(at bigint) RETURNS void LANGUAGE sql WITH SETTINGS AS $$
    DELETE FROM spellings WHERE type::oid NOT IN (
        SELECT types_in(atttypid) FROM adopted JOIN changes USING (kind, relation) JOIN pg_attribute ON attrelid = relation
        WHERE atttypid >= 16384 AND (changed OR (verified->>'at')::bigint IS DISTINCT FROM at))
$$;
