-- The application's own tables. Each is the kind `table:NAME`, a row's primary key is its name, and a revision's data
-- is {"format": 1, "row": {column: text or null}}, or empty for a delete.
--
-- The settings of each function that is called from outside are filled in by tables.py.
-- Advisory locks, after those of ../locks.sql:  -20 placing rows,  -21 removals,  -22 setting a sequence.

GRANT USAGE ON SCHEMA siteswitch_tables TO PUBLIC;

-- Adopted buckets are here too, with no relation. So are the tables that the other site observes, which this one lacks.
CREATE TABLE adopted (
    kind text PRIMARY KEY,
    relation regclass,
    enforced boolean NOT NULL,
    -- This site holds all that there was before: it is the source, or its first copy has been audited.
    whole boolean NOT NULL,
    -- The remainder of the numbers that this site's sequences hand out.
    parity integer NOT NULL
);

-- The `adopt.tables` that `adopt` was last run with, since the nodes' own files need not have them.
CREATE TABLE patterns (pattern text PRIMARY KEY);
-- What `adopt --remove` has let go of. The operator knows that nothing protects these.
CREATE TABLE released (kind text PRIMARY KEY);

-- The token changes whenever a key of the kind is deleted or taken back, so a cache can tell what it may still serve.
CREATE TABLE removals (kind text PRIMARY KEY, token uuid NOT NULL DEFAULT gen_random_uuid());

-- When a row was last undone here, in microseconds since 1970.
CREATE SEQUENCE undone_at;

-- What each open transaction has left to do. As a table, it follows savepoints.
--   changed, observed  the application changed a row; or a table that is only observed, and `name` says how
--   arrived, removed   a head changed by other means; a key was deleted or taken back
--   watch              its trigger runs `finish`
CREATE UNLOGGED TABLE pending (
    what text NOT NULL,
    kind text,
    name text,
    xid xid8 NOT NULL DEFAULT pg_current_xact_id()
);
CREATE INDEX ON pending (xid, what);

-- Rows whose head does not fit the table, by what the table has instead.
--   partial  the row, less a column that the table lacks
--   older    an older form of the row
--   crowded  nothing, since another row holds one of its unique values
--   absent   nothing
--   deleted  a row that was deleted
--   waiting  what it had before a transaction that does not fit, which holds back its own rows and all later ones
CREATE TABLE unplaced (
    kind text,
    name text,
    problem text NOT NULL,
    state text NOT NULL,
    tried timestamptz NOT NULL DEFAULT clock_timestamp(),
    PRIMARY KEY (kind, name)
);
CREATE INDEX ON unplaced (tried);
CREATE INDEX ON unplaced (state, tried);

-- Those of them that an operator has given up on.
CREATE TABLE waived (kind text, name text, PRIMARY KEY (kind, name));

-- While there are any, the tables are not as the writer left them, so the site serves no reads and takes no commits.
CREATE VIEW gaps AS
SELECT * FROM unplaced u
WHERE state <> 'partial' AND NOT EXISTS (SELECT FROM waived w WHERE (w.kind, w.name) = (u.kind, u.name) OFFSET 0);

-- Those that hold back later transactions. The others are put right by rows that are yet to come, or by `adopt`.
CREATE VIEW stuck AS
SELECT * FROM gaps g WHERE state <> 'crowded' AND (SELECT whole AND enforced FROM adopted a WHERE a.kind = g.kind);

-- Each backend counts in rows of its own, so that observing makes no transaction wait for another.
CREATE TABLE bypasses (
    kind text,
    operation text,
    username text,
    application text,
    pid integer,
    statements bigint NOT NULL,
    latest timestamptz NOT NULL,
    PRIMARY KEY (kind, operation, username, application, pid)
);

CREATE FUNCTION key_of(kind text, name text) RETURNS bytea LANGUAGE sql STABLE
RETURN convert_to(kind, 'UTF8') || '\x00'::bytea || convert_to(name, 'UTF8');

CREATE FUNCTION name_in(key bytea) RETURNS text LANGUAGE sql STABLE
RETURN convert_from(substr(key, position('\x00'::bytea IN key) + 1), 'UTF8');

CREATE FUNCTION relation_of(of_kind text) RETURNS regclass LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN (SELECT relation FROM adopted WHERE kind = of_kind AND enforced);
END $$;

-- A type has no length here, since a cast to one would cut a long value short where an assignment fails.
CREATE VIEW columns AS
SELECT attrelid::regclass AS relation, attnum AS number, attname::text AS name, format_type(atttypid, -1) AS type,
       attidentity <> 'a' AS updatable
FROM pg_attribute WHERE attnum > 0 AND NOT attisdropped AND attgenerated = '';

-- SQL for the name of row `t`, for finding `t` by `s.name`, and for the order of the primary key and a place in it.
CREATE FUNCTION key_sql(of regclass, OUT naming text, OUT matching text, OUT ordering text, OUT named text)
LANGUAGE plpgsql STABLE AS $$
BEGIN
    SELECT format(CASE count(*) WHEN 1 THEN '%s' ELSE 'jsonb_build_array(%s)::text' END,
                  string_agg(format('t.%I::text', c.name), ', ' ORDER BY place)),
           string_agg(format('t.%I', c.name), ', ' ORDER BY place),
           string_agg(format(CASE cardinality(conkey) WHEN 1 THEN 's.name::%1$s' ELSE '(s.name::jsonb->>%2$s)::%1$s' END,
                             c.type, place - 1), ', ' ORDER BY place)
    INTO naming, ordering, named
    FROM pg_constraint, unnest(conkey) WITH ORDINALITY k (number, place), columns c
    WHERE conrelid = of AND contype = 'p' AND (c.relation, c.number) = (of, k.number);
    IF ordering IS NULL THEN
        RAISE EXCEPTION 'siteswitch needs a primary key on %', of;
    END IF;
    matching := format('(%s) = (%s)', ordering, named);
END $$;

-- SQL for row `t` as a revision holds it. Each type's own text is the one form that always reads back the same.
CREATE FUNCTION image_sql(of regclass) RETURNS text LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN (SELECT format('jsonb_object(%L::text[], ARRAY[%s])', array_agg(name),
                          string_agg(format('t.%I::text', name), ', '))
            FROM columns WHERE relation = of);
END $$;

-- The table's rows of these names, in their order, with null where it has none.
CREATE FUNCTION images(of regclass, names text[]) RETURNS jsonb[] LANGUAGE plpgsql AS $$
DECLARE
    result jsonb[];
BEGIN
    EXECUTE format('SELECT array_agg((SELECT %s FROM %s t WHERE %s) ORDER BY n)
                    FROM unnest($1) WITH ORDINALITY s (name, n)', image_sql(of), of, (key_sql(of)).matching)
    INTO result USING names;
    RETURN result;
END $$;

CREATE FUNCTION data_of(image jsonb) RETURNS bytea LANGUAGE sql STABLE
RETURN coalesce(convert_to('{"row": ' || image::text || ', "format": 1}', 'UTF8'), '');

CREATE FUNCTION head_image(kind text, name text) RETURNS jsonb LANGUAGE sql STABLE AS $$
    SELECT (SELECT convert_from(data, 'UTF8')::jsonb->'row' FROM siteswitch.revisions r
            WHERE r.version = h.version LIMIT 1)
    FROM siteswitch.heads h WHERE h.key = siteswitch_tables.key_of(kind, name) AND NOT h.deleted
$$;

CREATE FUNCTION head_version(kind text, name text) RETURNS bigint LANGUAGE plpgsql STABLE SECURITY DEFINER
WITH SETTINGS AS $$
BEGIN
    RETURN (SELECT version FROM heads WHERE key = key_of(kind, name));
END $$;
