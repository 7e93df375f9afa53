-- The application's own tables. Each is the kind `table:NAME`, a row's primary key is its name, and a revision's data
-- is {"format": 1, "row": {column: text or null}}, or empty for a delete. A transaction's rows also have "numbers": how
-- far the sequence of each column had counted. One of them may have "notes". For "settings", see reproducing.sql.
--
-- The settings of each function that is called from outside are filled in by tables.py.
-- Advisory locks, after those of ../locks.sql:  -20 placing rows,  -21 removals,  -22 setting a sequence.
-- -24 and -25 are only ever shared. They mark a transaction that has tried to write, or to delete: it cannot give them back.

-- Adopted buckets are here too, with no relation. So are the tables that the other site observes, which this one lacks.
CREATE TABLE adopted (
    kind text PRIMARY KEY,
    relation regclass,
    enforced boolean NOT NULL,
    -- This site holds all that there was before: it is the source, or its first copy has been audited.
    whole boolean NOT NULL,
    -- The remainder of the numbers that this site's sequences hand out.
    parity integer NOT NULL,
    -- The table's `description` when `adopt` last compared it. It is null for a moment after an upgrade.
    verified jsonb,
    -- The first copy has been audited at both sites, so the heads have every row.
    copied boolean NOT NULL DEFAULT false,
    -- Its primary key was changed while this site wrote, so until `adopt` only this site's table has every change.
    leads boolean NOT NULL DEFAULT false
);

-- Until the first copy has ended, a row may have no revision to go back to when a failover undoes a transaction. So this
-- has what each row was before the first one changed it, or null if it was not there.
CREATE TABLE befores (kind text, name text, image jsonb, PRIMARY KEY (kind, name));

-- The `adopt.tables` that `adopt` was last run with, since the nodes' own files need not have them.
CREATE TABLE patterns (pattern text PRIMARY KEY);
-- What `adopt --remove` has let go of. The operator knows that nothing protects these.
CREATE TABLE released (kind text PRIMARY KEY);

-- The token changes whenever a key of the kind is deleted or taken back, or a change to one comes from the other site. So a
-- cache can tell what it may still serve.
-- All of a kind's rows make up its token, since a REPEATABLE READ transaction cannot replace a row that it does not see.
CREATE TABLE removals (kind text, token uuid DEFAULT gen_random_uuid(), PRIMARY KEY (kind, token));

-- What the transaction that had this version said about a key, and whether it committed elsewhere: at the other
-- site, or in this database before a restore. See carrying.sql.
CREATE TABLE notes (key bytea, version bigint, body jsonb NOT NULL, arrived boolean NOT NULL, PRIMARY KEY (key, version));

-- When the tables were last known not to be as the writer had them, in microseconds since 1970; and how many times rows
-- have been placed. See `began_in_time`. PostgreSQL 16 and 17 can promote a replica with an unlogged sequence unreadable.
CREATE SEQUENCE trailed_at;
CREATE TABLE placings AS SELECT 0::bigint AS count;

-- Numbers that each sequence has reached, here or at the other site. Only the highest counts, but each transaction adds a
-- row of its own, so that none waits for another.
CREATE TABLE drawn (sequence regclass NOT NULL, number bigint NOT NULL);
CREATE INDEX ON drawn (sequence, number);

-- What each open transaction has left to do. As a table, it follows savepoints.
--   changed, observed  the application changed a row; or a table that is only observed, and `name` says how
--   altering           see altering.sql
--   arrived, removed   a head changed by other means; the kind's token must change
--   codeless           see codeless.sql
--   confined           code runs as the role `kind`, within `name` other such calls
--   copying            `adopt` carries rows that it has not changed
--   fitting            the harness itself is changing the kind's table
--   measured, refused  see `observe`
--   partial            `name` says whether it has changed more than adopted rows. See `vet_commit`.
--   truncated          see truncating.sql
--   notes, numbers     `name` has the JSON that the transaction's rows will carry; so it does for `settings`
--   tried              the application ran a DELETE, whether or not a row matched
--   watch              its trigger runs `finish`
--   round, probe, early  see deferred.sql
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
--   draft    what a migration has made of it at the standby. See drafts.sql.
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
CREATE INDEX unplaced_outdated ON unplaced (kind, name) WHERE problem LIKE '%, or has it under another name';
CREATE INDEX unplaced_miscomputed ON unplaced (kind, name) WHERE problem LIKE 'its generated column %';

-- The tables that a migration has altered or filled at the standby, since `adopt` last compared them. See drafts.sql.
CREATE TABLE drafted (
    relation regclass PRIMARY KEY,
    -- The names that its columns have lost.
    dropped text[] NOT NULL DEFAULT '{}',
    -- By number, the text that each new column began with in the rows that were there.
    initials jsonb NOT NULL DEFAULT '{}',
    -- If the writer has run the migration too, its rows cannot be told from their heads.
    ambiguous boolean NOT NULL DEFAULT false,
    -- A new column may hold drafts.
    filled boolean NOT NULL DEFAULT false,
    -- By number, the name that each renamed column had at first.
    renamed jsonb NOT NULL DEFAULT '{}'
);

-- Those of them that an operator has given up on.
CREATE TABLE waived (kind text, name text, PRIMARY KEY (kind, name));

-- While there are any, the tables are not as the writer left them, so the site serves no reads and takes no commits.
CREATE VIEW gaps AS
SELECT * FROM unplaced u
WHERE state <> 'partial' AND NOT EXISTS (SELECT FROM waived w WHERE (w.kind, w.name) = (u.kind, u.name) OFFSET 0);

-- Those that hold back later transactions. The others are put right by rows that are yet to come, or by `adopt`.
CREATE VIEW stuck AS
SELECT * FROM gaps g WHERE state NOT IN ('crowded', 'draft') AND (SELECT whole AND enforced FROM adopted a WHERE a.kind = g.kind);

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

-- Gives the transaction these settings, and returns those that it had, for the caller to put back. An error does that by itself.
-- A function's own SET clause would need a grant on each parameter, which a managed service's role cannot give.
-- Without the right to `deadlock_timeout`, the harness gives way by its `lock_timeout` alone.
CREATE FUNCTION swap_settings(settings text[]) RETURNS text[] LANGUAGE plpgsql AS $$
DECLARE
    setting text[];
    earlier text[];
BEGIN
    FOREACH setting SLICE 1 IN ARRAY settings LOOP
        earlier := earlier || ARRAY[[setting[1], coalesce(current_setting(setting[1], true), '')]];
        IF setting[1] = 'session_replication_role' THEN  -- Some services allow only this statement.
            EXECUTE format('SET LOCAL session_replication_role = %L', setting[2]);
        ELSIF setting[1] <> 'deadlock_timeout' OR has_parameter_privilege('deadlock_timeout', 'SET') THEN
            PERFORM set_config(setting[1], setting[2], true);
        END IF;
    END LOOP;
    RETURN earlier;
END $$;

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

CREATE VIEW generated_columns AS
SELECT adrelid::regclass AS relation, attname::text AS name, format_type(atttypid, atttypmod) AS type,
       attgenerated = 's' AS stored, adbin AS expression
FROM pg_attrdef JOIN pg_attribute ON (attrelid, attnum) = (adrelid, adnum) WHERE attgenerated <> '';

-- Only PostgreSQL 18 has the column, and no constraint that it does not enforce is valid.
CREATE FUNCTION is_enforced(c pg_constraint) RETURNS boolean LANGUAGE sql STABLE
RETURN c.convalidated OR NOT to_jsonb(c) @> '{"conenforced": false}';

CREATE FUNCTION base_type(type oid) RETURNS oid LANGUAGE plpgsql STABLE AS $$
BEGIN
    IF type < 16384 THEN
        RETURN type;
    END IF;
    RETURN coalesce((SELECT base_type(typbasetype) FROM pg_type WHERE oid = type AND typtype = 'd'), type);
END $$;

-- A type, and all that it is made of.
CREATE FUNCTION types_in(type oid) RETURNS SETOF oid LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN NEXT type;
    RETURN QUERY SELECT types_in(part) FROM pg_type t, unnest(ARRAY[typelem, typbasetype] || CASE
        WHEN typtype = 'c' THEN ARRAY(SELECT atttypid FROM pg_attribute WHERE attrelid = typrelid AND attnum > 0)
        WHEN typtype = 'r' THEN ARRAY(SELECT rngsubtype FROM pg_range WHERE rngtypid = type)
        WHEN typtype = 'm' THEN ARRAY(SELECT rngtypid FROM pg_range WHERE rngmultitypid = type) END) part
    WHERE t.oid = type AND part <> 0;
END $$;

-- Whoever makes a type can give it casts. Its input and output functions are PostgreSQL's, so values go through those.
CREATE FUNCTION is_user_made(type oid) RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN
    IF type < 16384 THEN
        RETURN false;
    END IF;
    RETURN (SELECT oid >= 16384 AND (typtype <> 'b' OR typelem <> 0) FROM pg_type WHERE oid = base_type(type))
        IS NOT FALSE;  -- It may be newer than the snapshot.
END $$;

CREATE FUNCTION from_text_sql(value text, type oid) RETURNS text LANGUAGE sql STABLE
RETURN format(CASE WHEN is_user_made(type) THEN '(SELECT v FROM jsonb_to_record(jsonb_build_object(''v'', %s::text)) r (v %s))'
              ELSE '%s::%s' END, '(' || coalesce(value, 'NULL') || ')', format_type(type, -1));

-- For SQL that names a type or an operator of the application's. Any statement that has this mark is confined.
CREATE FUNCTION code_mark(is_due boolean) RETURNS text LANGUAGE sql IMMUTABLE RETURN CASE WHEN is_due THEN '/* code */' ELSE '' END;

-- SQL for the name of row `t`, for finding `t` by `s.name`, and for the order of the primary key and a place in it.
-- A name from before the key was changed may be anything, and finds no row but one of that very name.
-- Naming uses no cast, whatever the key's type. Matching also holds under the settings that a revision carries.
CREATE FUNCTION key_sql(of regclass, OUT naming text, OUT matching text, OUT ordering text, OUT named text)
LANGUAGE plpgsql STABLE AS $$
DECLARE
    whole text;
    steady text;
BEGIN
    SELECT CASE count(*) WHEN 1 THEN '%s' ELSE 'jsonb_build_array(%s)::text' END,
           string_agg(format(CASE base WHEN 'bpchar'::regtype THEN 'rtrim(concat(t.%I))' ELSE 'concat(t.%I)' END, c.name),
                      ', ' ORDER BY place),
           string_agg(format(CASE base WHEN 'bytea'::regtype THEN '''\x'' || encode(t.%I, ''hex'')'
                             WHEN 'date'::regtype THEN 'to_jsonb(t.%I) #>> ''{}'''
                             WHEN 'bpchar'::regtype THEN 't.%I::text' ELSE 'concat(t.%I)' END, c.name), ', ' ORDER BY place),
           string_agg(format('t.%I', c.name), ', ' ORDER BY place),
           string_agg(format('CASE WHEN pg_input_is_valid(%1$s, %2$L) THEN %1$s::%2$s END%3$s', part, c.type,
                             code_mark(declared >= 16384)), ', ' ORDER BY place)
    INTO whole, naming, steady, ordering, named
    FROM pg_constraint, unnest(conkey) WITH ORDINALITY k (number, place), columns c,
         LATERAL (SELECT atttypid FROM pg_attribute WHERE (attrelid, attnum) = (of, k.number) OFFSET 0) a (declared),
         base_type(declared) base,
         format(CASE cardinality(conkey) WHEN 1 THEN 's.name'
                ELSE '(CASE WHEN pg_input_is_valid(s.name, ''jsonb'') THEN s.name::jsonb->>%s END)' END, place - 1) part
    WHERE conrelid = of AND contype = 'p' AND (c.relation, c.number) = (of, k.number);
    IF ordering IS NULL THEN
        RAISE EXCEPTION 'siteswitch needs a primary key on %', of;
    END IF;
    matching := format('(%s) = (%s) AND (%s = s.name) IS TRUE', ordering, named, format(whole, steady));
    naming := format(whole, naming);
END $$;

-- A `bpchar` with no length keeps its trailing blanks, which a cast to text would drop.
CREATE FUNCTION keeps_blanks(type oid, length integer) RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN length < 0 AND (type = 'bpchar'::regtype OR EXISTS (
        SELECT FROM pg_type WHERE oid = type AND typtype = 'd' AND keeps_blanks(typbasetype, typtypmod)));
END $$;

-- SQL for row `t` as a revision holds it. Each type's own text is the one form that always reads back the same.
CREATE FUNCTION image_sql(of regclass) RETURNS text LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN (SELECT format('jsonb_object(%L::text[], ARRAY[%s])', array_agg(name), string_agg(format(
                       CASE WHEN attcollation <> 0 AND atttypid <> 'text'::regtype AND keeps_blanks(atttypid, atttypmod)
                       THEN 'textin(bpcharout(t.%I))'
                       WHEN is_user_made(atttypid) THEN 'CASE num_nulls(t.%1$I) WHEN 0 THEN concat(t.%1$I) END'
                       ELSE 't.%I::text' END, name), ', '))
            FROM columns JOIN pg_attribute ON (attrelid, attnum) = (relation, number) WHERE relation = of);
END $$;

-- The table's rows of these names, in their order, with null where it has none.
CREATE FUNCTION images(of regclass, names text[]) RETURNS jsonb[] LANGUAGE plpgsql AS $$
BEGIN
    RETURN (SELECT array_agg(image) FROM read_table(format('SELECT s.name, (SELECT %s FROM ', image_sql(of)), of, format(
        ' t WHERE %s) FROM unnest($1) WITH ORDINALITY s (name, n) ORDER BY n', (key_sql(of)).matching), names));
END $$;

CREATE FUNCTION data_of(image jsonb) RETURNS bytea LANGUAGE sql STABLE
RETURN coalesce(convert_to('{"row": ' || image::text || ', "format": 1}', 'UTF8'), '');

CREATE FUNCTION data_of(image jsonb, numbers jsonb) RETURNS bytea LANGUAGE sql STABLE
RETURN coalesce(convert_to('{"row": ' || image::text || ', "format": 1, "numbers": ' || numbers::text || '}', 'UTF8'),
                data_of(image));

CREATE FUNCTION head_image(kind text, name text) RETURNS jsonb LANGUAGE sql STABLE AS $$
    SELECT (SELECT convert_from(data, 'UTF8')::jsonb->'row' FROM siteswitch.revisions r
            WHERE r.version = h.version LIMIT 1)
    FROM siteswitch.heads h WHERE h.key = siteswitch_tables.key_of(kind, name) AND NOT h.deleted
$$;

CREATE FUNCTION head_version(kind text, name text) RETURNS bigint LANGUAGE plpgsql STABLE SECURITY DEFINER
WITH SETTINGS AS $$
BEGIN
    RETURN (SELECT version FROM heads WHERE key = key_of(kind, name) AND sees_every_row(kind));
END $$;
