-- What a table's owner can change behind the triggers' back.

CREATE FUNCTION is_own_name(trigger_name text) RETURNS boolean LANGUAGE sql IMMUTABLE
RETURN trigger_name IN ('siteswitch_numbers', 'siteswitch_insert', 'siteswitch_update', 'siteswitch_delete', 'siteswitch_truncate',
                        'siteswitch_applied');

-- Whether it is one that `adopt` has given this enforced table, in any mode.
CREATE FUNCTION is_trigger_of(t pg_trigger, kind text) RETURNS boolean LANGUAGE sql STABLE
RETURN is_own_trigger(t) AND t.tgtype <> 34 AND t.tgargs = convert_to(kind, getdatabaseencoding()) || '\000t\000'::bytea;

CREATE FUNCTION is_as_adopted(t pg_trigger, kind text) RETURNS boolean LANGUAGE sql STABLE
RETURN is_trigger_of(t, kind) AND t.tgenabled = CASE t.tgname WHEN 'siteswitch_applied' THEN 'R' ELSE 'A' END::"char";

-- The adopted tables that are not as `adopt` left them, which takes a superuser or an earlier release: see keeping.sql.
-- ENABLE TRIGGER does not put the triggers back as they were, so a table stays here until `adopt` has compared its rows.
-- `blind` says that a change made now would go unseen, as through a parent table, or be built on rows that a crash has taken.
CREATE VIEW unwatched AS
SELECT kind, relation, firing < 4 OR has_parent OR is_unlogged AS blind, has_parent, is_unlogged
FROM adopted, LATERAL (
    SELECT count(*) FILTER (WHERE tgenabled = 'A') AS always,
           count(*) FILTER (WHERE tgenabled = 'A' OR tgenabled = 'O' AND current_setting('session_replication_role') <> 'replica') AS firing,
           EXISTS (SELECT FROM pg_inherits WHERE inhrelid = relation OFFSET 0) AS has_parent,
           EXISTS (SELECT FROM pg_class WHERE oid = relation AND relpersistence = 'u' OFFSET 0) AS is_unlogged
    FROM pg_trigger t WHERE tgrelid = relation AND tgtype & 3 = 0 AND is_trigger_of(t, kind)) triggers
WHERE enforced AND relation IS NOT NULL AND (always < 4 OR has_parent OR is_unlogged);

-- What a migration may change with no trigger seeing it. A rewrite makes a new file, and so does VACUUM FULL, which
-- unlike a migration leaves the columns' rows in the catalog as they were. Null if the table has been dropped.
CREATE FUNCTION description(of regclass) RETURNS jsonb LANGUAGE plpgsql STABLE WITH SETTINGS AS $$
BEGIN
    RETURN (
        SELECT jsonb_build_object(
            'shape', md5(of::text || THE SHAPE::text), 'policies', md5(THE POLICIES::text), 'key', c.key, 'table', t.oid,
            'columns', c.numbers, 'key_columns', c.key_numbers,
            'cascades_from', ARRAY(SELECT confrelid::regclass::text FROM pg_constraint WHERE conrelid = of
                                   AND confdeltype IN ('c', 'n', 'd')),
            'follows', ARRAY(SELECT jsonb_build_object('parent', confrelid::regclass::text, 'key', attname)
                             FROM pg_constraint JOIN pg_attribute ON attrelid = confrelid AND attnum = ANY (confkey)
                             WHERE conrelid = of AND confupdtype IN ('c', 'n', 'd')),
            'storage', jsonb_build_object('file', relfilenode, 'columns', c.changes, 'key_columns', c.key_changes))
        FROM pg_class t, LATERAL (
            SELECT md5(string_agg(attnum || ' ' || attname, ' ' ORDER BY attnum)) AS numbers,
                   md5(string_agg(a.xmin::text, ' ' ORDER BY attnum)) AS changes,
                   array_agg(attname ORDER BY place) FILTER (WHERE place > 0) AS key,
                   array_agg(attnum ORDER BY place) FILTER (WHERE place > 0) AS key_numbers,
                   array_agg(a.xmin::text ORDER BY place) FILTER (WHERE place > 0) AS key_changes
            FROM pg_attribute a,
                 array_position((SELECT conkey FROM pg_constraint WHERE conrelid = of AND contype = 'p'), attnum) place
            WHERE attrelid = of AND attnum > 0 AND NOT attisdropped) c
        WHERE t.oid = of);
END $$;

-- Whether the `columns` or the `key_columns` may hold other values than they did. A table that has been restored from a
-- dump has another number, and then only its names can be compared.
CREATE FUNCTION is_rewritten(verified jsonb, present jsonb, part text) RETURNS boolean LANGUAGE sql IMMUTABLE
RETURN (verified->('rewritten_' || part) = 'true' OR verified->'table' = present->'table' AND (
            verified->'storage'->'file' <> present->'storage'->'file'
            AND verified->'storage'->part <> present->'storage'->part
            OR verified->part <> present->part)
        OR part = 'key_columns' AND verified->'table' <> present->'table' AND verified->'key' <> present->'key') IS TRUE;

-- Whether each adopted table has changed since `adopt` compared it, and whether its rows may have other names by now.
CREATE VIEW changes AS
SELECT kind, relation, present, rekeyed,
       rekeyed OR verified IS NOT NULL AND verified->'shape' IS DISTINCT FROM present->'shape'
       OR (verified->>'policies' <> present->>'policies') IS TRUE OR is_rewritten(verified, present, 'columns') AS changed
FROM adopted, description(relation) present, is_rewritten(verified, present, 'key_columns') rekeyed
WHERE enforced AND relation IS NOT NULL;

-- `pg_restore` goes on when a table's COPY fails, and that table then has none of the dump's rows. So a restored table
-- that lacks one of its oldest rows gets them all again from their heads. So does an empty one whose rows have other names.
-- A dump has none of the triggers of an extension's table, and only some of its rows, so none of those is believed.
-- It gives up a lock sooner than another restore would find a deadlock.
CREATE FUNCTION refill_if_emptied(of_kind text) RETURNS void LANGUAGE plpgsql SET lock_timeout = '200ms' AS $$
DECLARE
    low bytea := key_of(of_kind, '');
    high bytea := convert_to(of_kind, 'UTF8') || '\x01'::bytea;
    of regclass := relation_of(of_kind);
    emptied boolean;
BEGIN
    IF EXISTS (SELECT FROM pg_depend WHERE (classid, objid, deptype) = ('pg_class'::regclass, of, 'e')) THEN
        PERFORM pg_advisory_xact_lock(21335, -20);
        PERFORM set_triggers(of, of_kind, true);
        -- Until the first copy has ended, a row of the writer's may have no head.
        PERFORM empty(of) FROM adopted WHERE kind = of_kind AND (copied OR NOT whole);
        INSERT INTO unplaced SELECT of_kind, name_in(key), 'a restore left it out', 'absent'
        FROM heads WHERE key > low AND key < high ON CONFLICT ON CONSTRAINT unplaced_pkey DO NOTHING;
    ELSIF NOT (SELECT whole FROM adopted WHERE kind = of_kind) THEN
        RETURN;
    ELSIF (SELECT rekeyed FROM changes WHERE kind = of_kind) THEN
        emptied := NOT holds_rows(of);
    ELSE
        emptied := array_position(images(of, ARRAY(
            SELECT name_in(key)
            FROM (SELECT key, version FROM heads WHERE key > low AND key < high AND NOT deleted ORDER BY key LIMIT 100000) h
            WHERE NOT EXISTS (SELECT FROM unplaced u WHERE (u.kind, u.name) = (of_kind, name_in(key)))
            ORDER BY version LIMIT 100)), NULL) > 0;
    END IF;
    IF emptied THEN
        PERFORM pg_advisory_xact_lock(21335, -20);
        INSERT INTO unplaced SELECT of_kind, name_in(key), 'a restore left it out', 'absent'
        FROM heads WHERE key > low AND key < high AND NOT deleted ON CONFLICT ON CONSTRAINT unplaced_pkey DO NOTHING;
    END IF;
END $$;

-- Keeps each description's storage current, so that a harmless change to a column and a later VACUUM FULL do not add up to
-- a rewrite. A table that an earlier release adopted is taken as it stands, unless that release ran its triggers again or
-- dropped its blanks.
CREATE FUNCTION note_storage() RETURNS void LANGUAGE plpgsql WITH SETTINGS AS $$
DECLARE
    c record;
    noted jsonb;
BEGIN
    PERFORM tend_rules();
    DELETE FROM lineages l WHERE NOT EXISTS (SELECT FROM adopted a WHERE a.relation = l.relation) AND has_event_triggers();
    IF is_half_restored() THEN  -- A description must not take in what a restore has dropped.
        RETURN;
    END IF;
    FOR c IN SELECT * FROM adopted, description(relation) present WHERE enforced AND present IS NOT NULL LOOP
        IF c.verified->'table' <> c.present->'table'  -- It has been restored, and is not served until it is noted.
            OR (SELECT relpersistence = 'u' FROM pg_class WHERE oid = c.relation)  -- A crash empties such a table.
        THEN
            PERFORM refill_if_emptied(c.kind);
        END IF;
        IF c.verified IS NULL THEN
            noted := c.present || jsonb_build_object('as_it_stood', true, 'rewritten_columns',
                EXISTS (SELECT FROM pg_trigger
                        WHERE tgrelid = c.relation AND tgenabled IN ('A', 'R') AND tgfoid <> 'capture'::regproc)
                OR EXISTS (SELECT FROM pg_attribute WHERE attrelid = c.relation AND keeps_blanks(atttypid, atttypmod)));
        ELSIF (c.verified->'table', c.verified->'storage'->'file') = (c.present->'table', c.present->'storage'->'file') THEN
            noted := c.verified || jsonb_build_object('storage', c.present->'storage');
        ELSE
            noted := c.present || jsonb_build_object(
                'shape', c.verified->'shape', 'unwatched', c.verified->'unwatched', 'at', c.verified->'at',
                'followed_below', c.verified->'followed_below',
                'rewritten_columns', is_rewritten(c.verified, c.present, 'columns'),
                'rewritten_key_columns', is_rewritten(c.verified, c.present, 'key_columns'));
        END IF;
        noted := noted || jsonb_build_object('policies', coalesce(c.verified->'policies', c.present->'policies'),
                                             'cascades_from', c.present->'cascades_from', 'follows', c.present->'follows');
        IF EXISTS (SELECT FROM unwatched WHERE kind = c.kind) THEN  -- It may be put back with no trace.
            noted := noted || '{"rewritten_columns": true, "unwatched": true}';
        END IF;
        UPDATE adopted SET verified = noted
        WHERE kind = c.kind AND verified IS NOT DISTINCT FROM c.verified AND verified IS DISTINCT FROM noted;
    END LOOP;
END $$;

-- The writer calls this before it tells the journal of a new primary key.
CREATE FUNCTION note_lead(kinds text[]) RETURNS void LANGUAGE sql WITH SETTINGS AS $$
    UPDATE adopted SET leads = true WHERE kind IN (
        SELECT kind FROM adopted WHERE kind = ANY (kinds) AND whole AND NOT leads FOR NO KEY UPDATE SKIP LOCKED)
$$;

-- Before a failover promotes this site. While the sites' keys differ, a delete finds no row here, and `adopt` deletes the
-- old names before it copies the new. So such a table is no copy of the writer's.
CREATE FUNCTION distrust_rekeyed(at_the_writer text[]) RETURNS void LANGUAGE sql WITH SETTINGS AS $$
    UPDATE adopted SET whole = false WHERE NOT leads AND kind IN (
        SELECT kind FROM changes WHERE rekeyed OR kind = ANY (at_the_writer))
$$;

-- The adopted tables that were dropped, and whose names other tables have taken. No trigger saw those tables' rows arrive,
-- so they may be any that were ever deleted.
CREATE VIEW remade AS
SELECT c.oid, format('%1$s has been made anew, and is not copied. If a restore did that, run `DROP SCHEMA siteswitch_tables CASCADE` '
                     'there, and then `siteswitch adopt`. A migration needs `siteswitch adopt --remove %1$s`', name) AS reason
FROM (SELECT substr(kind, 7) AS name FROM adopted
      WHERE enforced AND relation IS NOT NULL AND NOT EXISTS (SELECT FROM pg_class WHERE oid = relation OFFSET 0) OFFSET 0) gone,
     LATERAL (SELECT c.oid FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
              WHERE relkind IN ('r', 'p') AND name = CASE WHEN nspname = 'public' THEN '' ELSE nspname || '.' END || relname
              OFFSET 0) c;

-- Whether this transaction has taken a value out of one of these columns, which are as a description's `follows` lists them.
CREATE FUNCTION changes_any(keys jsonb) RETURNS boolean LANGUAGE plpgsql AS $$
BEGIN
    RETURN keys <> '[]' AND EXISTS (
        SELECT FROM changed() c JOIN jsonb_to_recordset(keys) k (parent text, key text) ON parent = relation_of(c.kind)::text
        WHERE head_image(c.kind, c.name)->key <> coalesce(c.image->key, 'null'));
END $$;

-- The guard calls this in each transaction that has written. Its locks say which tables and sequences it has touched.
-- Returns why it must not commit, if so, `rekeyed` for each of those tables that has changed, whether it ran a DELETE,
-- and `moved_numbers`. It also keeps for `vet_rows` whether the transaction is partial: to read `pg_locks` takes longer with
-- every transaction that is open, so a commit does that once.
CREATE FUNCTION vet_commit(OUT refusal text, OUT unverified text, OUT deletes boolean, OUT numbers text)
LANGUAGE plpgsql SECURITY DEFINER WITH SETTINGS AS $$
DECLARE
    written pg_catalog.regclass[];
    altered pg_catalog.regclass[];
    emptiable pg_catalog.regclass[];
    touched pg_catalog.oid[];
    defines boolean;
BEGIN
    SELECT array_agg(relation) FILTER (WHERE mode = 'RowExclusiveLock'),
           array_agg(relation) FILTER (WHERE mode IN ('ShareRowExclusiveLock', 'AccessExclusiveLock') AND locktype = 'relation'),
           array_agg(relation) FILTER (WHERE mode = 'AccessExclusiveLock' AND locktype = 'relation'),
           array_agg(relation) FILTER (WHERE mode NOT IN ('AccessShareLock', 'RowShareLock') AND locktype = 'relation'),
           bool_or(locktype = 'advisory' AND objid = (-25)::oid),
           bool_or(locktype = 'advisory' AND objid = (-31)::oid)  -- See `watch_defining`.
    INTO written, altered, emptiable, touched, deletes, defines FROM pg_locks
    WHERE pid = pg_backend_pid() AND (locktype = 'relation' OR (locktype, classid) = ('advisory', 21335));
    IF EXISTS (SELECT FROM pending WHERE xid = pg_current_xact_id() AND what = 'changed') THEN
        PERFORM keep('partial', to_jsonb(defines OR EXISTS (
            SELECT FROM pg_class c WHERE oid = ANY (touched) AND relkind IN ('r', 'f', 'm') AND relpersistence = 'p'
              AND relnamespace NOT IN ('siteswitch'::regnamespace, 'siteswitch_tables'::regnamespace)
              AND relname !~ '^siteswitch_twins' AND NOT EXISTS (SELECT FROM adopted a WHERE enforced AND a.relation = c.oid OFFSET 0))));
    END IF;
    IF reads_a_snapshot() AND EXISTS (  -- `unwatched` would show the triggers as they were.
        SELECT FROM adopted JOIN pg_trigger t ON tgrelid = relation
        WHERE enforced AND relation = ANY (written || emptiable) AND is_own_name(tgname) AND was_replaced(t.xmax))
    THEN
        RAISE serialization_failure USING MESSAGE = 'could not serialize access due to a concurrent change to an adopted table''s triggers';
    END IF;
    SELECT format(CASE WHEN has_parent THEN '%s is a partition or a child table, whose changes are not copied. Detach it.'
                  WHEN is_unlogged THEN '%s has been made unlogged, so a crash would empty it. Run `siteswitch adopt`.'
                  ELSE 'The triggers that copy %s to the other site have been disabled. Run `siteswitch adopt`.' END,
                  substr(kind, 7))
    INTO refusal FROM unwatched WHERE relation = ANY (written || emptiable) AND (blind OR relation = ANY (altered));
    IF FOUND THEN
        RETURN;
    END IF;
    refusal := 'This site''s database takes no commit: ' || unfinished_restore() || '.';  -- A cascade may not have run.
    IF refusal IS NOT NULL THEN
        RETURN;
    END IF;
    IF EXISTS (SELECT FROM pending WHERE xid = pg_current_xact_id() AND what = 'changed') AND (SELECT writable FROM fence) THEN
        refusal := 'This site''s tables take no change: ' || misnamed_columns() || '.';
        IF refusal IS NOT NULL THEN
            RETURN;
        END IF;
    END IF;
    SELECT reason || '.' INTO refusal FROM remade;  -- The transaction may have read it.
    IF FOUND THEN
        RETURN;
    END IF;
    -- A dropped table's rows come back from the other site, so no change may miss its cascade to them.
    SELECT format('%1$s has been dropped, so this change cannot cascade to it. Make it again and run `siteswitch adopt`, '
                  'or run `siteswitch adopt --remove %1$s`.', substr(kind, 7))
    INTO refusal FROM adopted
    WHERE CASE WHEN enforced AND NOT EXISTS (SELECT FROM pg_class WHERE oid = relation OFFSET 0)
               THEN deletes AND verified->'cascades_from' ?| written::text[] OR changes_any(verified->'follows') END;
    IF FOUND THEN
        RETURN;
    END IF;
    numbers := moved_numbers(written, altered);
    PERFORM mend_sequences(a, altered), note_positions(relation) FROM adopted a WHERE enforced AND relation IN (
        SELECT refobjid FROM pg_depend JOIN pg_sequence ON seqrelid = objid
        WHERE classid = 'pg_class'::regclass AND objid = ANY ((written || altered)::oid[])
        AND refclassid = 'pg_class'::regclass AND deptype IN ('a', 'i'));
    PERFORM mend_loose(written || altered, altered);
    IF deletes AND altered IS NOT NULL THEN
        PERFORM note_new_files(altered);
    END IF;
    SELECT coalesce(jsonb_object_agg(kind, rekeyed), '{}') INTO unverified FROM changes
    WHERE relation = ANY (written || altered) AND changed;
    PERFORM note_lead(ARRAY[key]) FROM jsonb_each(unverified::jsonb), fence WHERE value = 'true' AND writable;
END $$;
