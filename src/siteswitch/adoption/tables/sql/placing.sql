-- From heads to the application's tables: whenever a head changes by any means but the application's own commit.
--
-- Heads change in any order, so foreign keys and the application's triggers are off, and a row that does not fit is
-- listed in `unplaced` and tried again. Nothing here can make replication, a failover or a rejoin fail.

CREATE FUNCTION note_head() RETURNS trigger LANGUAGE plpgsql
SET search_path = siteswitch_tables, pg_temp SET standard_conforming_strings = on AS $$
DECLARE
    key bytea := coalesce(NEW.key, OLD.key);
    kind text;
BEGIN
    IF TG_OP <> 'DELETE' AND current_setting('siteswitch.committing', true) = 'on' THEN
        RETURN NULL;
    END IF;
    kind := convert_from(substr(key, 1, position('\x00'::bytea IN key) - 1), 'UTF8');
    IF TG_OP = 'DELETE' OR NEW.last_delete > coalesce(OLD.last_delete, 0)
        OR NOT starts_with(kind, 'table:') AND (NOT (SELECT writable FROM siteswitch.fence)
            -- It may be a repair or a conflict's resolution, for which the application evicts nothing.
            OR NEW.key IN (SELECT l.key FROM siteswitch.losses l WHERE l.key = NEW.key AND NOT released))
    THEN
        INSERT INTO pending VALUES ('removed', kind);
        PERFORM watch();
    END IF;
    -- At the writer, a file that has changed by anything but a client's commit. See `outdate_caches`.
    IF NOT starts_with(kind, 'table:') AND (SELECT writable FROM siteswitch.fence) AND (
        TG_OP = 'DELETE' OR NEW.version IS DISTINCT FROM OLD.version AND NOT EXISTS (
            SELECT FROM siteswitch.revisions r, siteswitch.fence f
            WHERE r.version = NEW.version AND r.version >> 43 = f.epoch AND r.version > coalesce(OLD.version, 0)
              AND r.source = 'commit' AND coalesce(r.origin, 0) = 0 AND (r.deleted OR coalesce(r.basis, 0) = 0)))
    THEN
        INSERT INTO pending VALUES ('removed', '(repairs)');
        PERFORM watch();
    END IF;
    IF starts_with(kind, 'table:') AND current_setting('siteswitch.recording', true) IS DISTINCT FROM 'on' THEN
        INSERT INTO pending VALUES ('arrived', kind, name_in(key));
        PERFORM watch();
    END IF;
    RETURN NULL;
END $$;

-- Runs a statement once for each set of settings. `carried` has the rows' images, and then their settings.
-- It has its caller's rights and search path, so one confined call serves rows of any number of tenants. A confined call
-- for each would keep some thirty locks until the commit.
CREATE FUNCTION under_settings(statement text, names text[], carried jsonb[]) RETURNS TABLE (name text, image jsonb)
LANGUAGE plpgsql AS $$
DECLARE
    part pg_catalog.record;
    earlier pg_catalog.jsonb;
BEGIN
    FOR part IN
        SELECT r.settings, array_agg(r.name) AS names, array_agg(r.image) AS images
        FROM unnest(names, carried[:cardinality(names)], carried[cardinality(names) + 1:]) r (name, image, settings) GROUP BY 1
    LOOP
        earlier := (SELECT jsonb_object_agg(key, current_setting(key, true)) FROM jsonb_each_text(part.settings));
        PERFORM set_config(key, value, true) FROM jsonb_each_text(part.settings);
        EXECUTE statement USING part.names, part.images;
        PERFORM set_config(key, value, true) FROM jsonb_each_text(earlier);
    END LOOP;
END $$;

-- A column that a revision lacks keeps its value. In a new row it gets what the table's rows got when it was added, or
-- else its default, which a migration may have dropped at once.
-- The settings `siteswitch.computed` and `siteswitch.unchanged` are no session's. See generated.sql.
CREATE FUNCTION put_rows(of regclass, names text[], images jsonb[], settings jsonb[]) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    runs_code boolean := changing_runs_code(of);  -- Before any SQL is made that names its columns' types.
    matching text := (key_sql(of)).matching;
    renumbered text := (
        SELECT string_agg(format('t.%I::text <> s.image->>%L', name, name), ' OR ') FROM columns
        WHERE relation = of AND NOT updatable AND format('t.%I', name) <> (key_sql(of)).ordering);
    part record;
    updating text;
    inserting text;
    parts text[];
    uses_defaults boolean;
BEGIN
    -- An identity column cannot be updated, so a row that was deleted and inserted again gets the same treatment here.
    IF renumbered IS NOT NULL THEN
        PERFORM change_table('DELETE FROM ', of, format(
            ' t USING unnest($1, $2) s (name, image) WHERE %s AND (%s)', matching, renumbered), names, images);
    END IF;
    FOR part IN
        SELECT shape, unchanged, array_agg(name) AS names, array_agg(image) AS images,
               array_agg(written_under) AS settings, count(DISTINCT written_under) > 1 AS mixed
        FROM unnest(names, images, settings) r (name, image, carried),
             LATERAL (SELECT CASE WHEN image IS NOT NULL THEN ARRAY(SELECT jsonb_object_keys(image)) END,
                             carried->'siteswitch.unchanged',
                             coalesce(carried - '{siteswitch.computed,siteswitch.unchanged}'::text[], '{}')
                     ) k (shape, unchanged, written_under)
        GROUP BY shape, unchanged ORDER BY shape NULLS FIRST
    LOOP
        IF part.shape IS NULL THEN
            PERFORM change_table('DELETE FROM ', of, ' t USING unnest($1) s (name) WHERE ' || matching, part.names, NULL);
            CONTINUE;
        END IF;
        -- The MERGE of PostgreSQL 16 takes no view, and so could not be confined. NOT IN would be quadratic beyond `work_mem`.
        SELECT string_agg(format('%I = %s', name, value), ', ') FILTER (WHERE updatable AND given AND (part.unchanged ? name) IS NOT TRUE),
               format(' (%s) OVERRIDING SYSTEM VALUE SELECT %s FROM unnest($1, $2) s (name, image)
                       WHERE NOT (SELECT coalesce(jsonb_object_agg(name, true), ''{}'') FROM siteswitch_found) ? s.name
                       RETURNING NULL::text, NULL::jsonb',
                      string_agg(quote_ident(name), ', ') FILTER (WHERE given OR atthasmissing),
                      string_agg(value, ', ') FILTER (WHERE given OR atthasmissing)),
               NOT bool_and(given OR atthasmissing)
        INTO updating, inserting, uses_defaults
        FROM columns JOIN pg_attribute ON (attrelid, attnum) = (relation, number),
             LATERAL (SELECT name = ANY (part.shape), array_to_string(attmissingval, '')) g (given, initial),
             from_text_sql(CASE WHEN given THEN format('s.image->>%L', name) ELSE quote_literal(initial) END, atttypid) value
        WHERE relation = of;
        parts := CASE WHEN updating IS NULL THEN ARRAY[
            'WITH siteswitch_found AS (SELECT s.name FROM ', format(' t, unnest($1) s (name) WHERE %s) INSERT INTO ', matching)]
        ELSE ARRAY[
            'WITH siteswitch_found AS (UPDATE ',
            format(' t SET %s FROM unnest($1, $2) s (name, image) WHERE %s RETURNING s.name) INSERT INTO ', updating, matching)]
        END || inserting;
        runs_code := runs_code OR uses_defaults OR part.mixed;  -- Once any has run, it may have defined more.
        IF part.mixed THEN  -- The table's name has to become a text, and its row type has the same one.
            PERFORM run_on(ARRAY[of], ARRAY[
                format('SELECT * FROM siteswitch_tables.under_settings(pg_catalog.concat(%L, pg_catalog.pg_typeof(NULL::', parts[1]),
                format('), %L, pg_catalog.pg_typeof(NULL::', parts[2]), format('), %L), $1, $2)', parts[3])],
                part.names, part.images || part.settings, '{}', runs_code => true);
        ELSE
            PERFORM run_on(ARRAY[of], parts, part.names, part.images, part.settings[1], runs_code);
        END IF;
    END LOOP;
END $$;

-- PostgreSQL rounds a value to fit a narrower column, and says nothing. Only a number's trailing zeros may differ.
CREATE FUNCTION expect_read_back(of regclass, names text[], wanted jsonb[]) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    zeros constant text := '(\.\d*[1-9])0+\M|\.0+\M';
    altered text;
BEGIN
    SELECT coalesce(v.key, '') INTO altered
    FROM unnest(wanted, images(of, names)) r (image, placed)
    LEFT JOIN jsonb_each_text(CASE WHEN image <> placed THEN image END) v ON true
    WHERE image IS NOT NULL AND placed IS NULL OR placed ? v.key
      AND regexp_replace(v.value, zeros, '\1', 'g') IS DISTINCT FROM regexp_replace(placed->>v.key, zeros, '\1', 'g')
    LIMIT 1;
    IF altered = '' THEN
        RAISE data_exception USING MESSAGE = 'the table would give it another primary key';
    ELSIF FOUND THEN
        RAISE data_exception USING MESSAGE = format('the column %s would not hold its value exactly', altered);
    END IF;
END $$;

CREATE FUNCTION waiting(kinds text[], names text[]) RETURNS SETOF unplaced LANGUAGE sql AS $$
    SELECT *, 'it waits for a row of the same or an earlier transaction', 'waiting', clock_timestamp()
    FROM unnest(kinds, names)
$$;

-- For rows that trade unique values, as when a list is renumbered: all their older forms make way at once. Returns those
-- that do not fit even so, or null if none had an older form to lose.
CREATE FUNCTION fit_afresh(of_kind text, names text[], images jsonb[]) RETURNS unplaced[] LANGUAGE plpgsql AS $$
DECLARE
    older jsonb[] := images(relation_of(of_kind), names);
    misfits unplaced[];
BEGIN
    IF num_nonnulls(VARIADIC older) = 0
        OR EXISTS (SELECT FROM fit(of_kind, names, array_fill(NULL::jsonb, ARRAY[cardinality(names)])))
    THEN
        RETURN NULL;
    END IF;
    misfits := ARRAY(SELECT f FROM fit(of_kind, names, ARRAY(
        SELECT coalesce(earlier, '{}') || image FROM unnest(older, images) r (earlier, image))) f);
    -- One that has another fault keeps its older form, as it would have.
    PERFORM fit(of_kind, array_agg(name), array_agg(earlier)) FROM unnest(names, older) r (name, earlier)
    WHERE earlier IS NOT NULL AND (name IN (SELECT m.name FROM unnest(misfits) m WHERE state = 'absent')) IS TRUE
      AND (SELECT last_delete = 0 FROM heads WHERE key = key_of(of_kind, name))
    HAVING count(*) > 0;
    RETURN misfits;
END $$;

-- Makes the table hold these rows, and returns those that do not fit. A row that a unique value keeps out loses its
-- older form too, or two rows that have swapped values would keep each other out for good.
CREATE FUNCTION fit(of_kind text, names text[], images jsonb[]) RETURNS SETOF unplaced LANGUAGE plpgsql AS $$
DECLARE
    of regclass := relation_of(of_kind);
    known text[] := ARRAY(SELECT name FROM columns WHERE relation = of);
    half integer := cardinality(names) / 2;
    misfit unplaced := ROW(of_kind, names[1], NULL, 'absent', clock_timestamp());
    misfits unplaced[];
    settings jsonb[];
BEGIN
    IF known = '{}' THEN
        RETURN QUERY SELECT of_kind, name, 'the table is missing, or not adopted here', 'absent', misfit.tried
                     FROM unnest(names) name;
        RETURN;
    END IF;
    BEGIN
        settings := head_settings(of_kind, names);
        PERFORM put_committed_rows(of, names, images, settings);
        PERFORM expect_read_back(of, names, images);
        RETURN QUERY SELECT of_kind, name, coalesce(min(lack), min(other)), 'partial', misfit.tried FROM (
            SELECT name, concat('the table lacks the column ', min(unknown),
                                CASE WHEN bool_or(NOT image ?& known) THEN ', or has it under another name' END), NULL
            FROM unnest(names, images) r (name, image), jsonb_object_keys(image - known) unknown GROUP BY name
            UNION ALL SELECT name, NULL, problem FROM miscomputed(of, names, settings)
        ) flaws (name, lack, other) GROUP BY name;
        RETURN;
    EXCEPTION
        -- A lack of memory or of locks may be these rows' own doing, and would then recur at each try of a failover.
        WHEN lock_not_available OR transaction_rollback OR operator_intervention THEN
            RAISE;
        WHEN unique_violation OR exclusion_violation THEN
            misfit.problem := SQLERRM;
            misfit.state := 'crowded';
        WHEN OTHERS THEN
            misfit.problem := SQLERRM;
    END;
    IF half > 0 THEN
        misfits := CASE misfit.state WHEN 'crowded' THEN fit_afresh(of_kind, names, images) END;
        IF misfits IS NOT NULL THEN
            RETURN QUERY SELECT * FROM unnest(misfits);
            RETURN;
        END IF;
        misfits := ARRAY(SELECT f FROM fit(of_kind, names[:half], images[:half]) f);
        RETURN QUERY SELECT * FROM unnest(misfits);
        -- One row is enough to keep whole transactions waiting, and each further one takes long to find.
        IF current_setting('siteswitch.whole', true) = 'on' AND (SELECT whole FROM adopted WHERE kind = of_kind) AND EXISTS (
            SELECT FROM unnest(misfits) m WHERE state NOT IN ('partial', 'crowded')
            AND NOT EXISTS (SELECT FROM waived w WHERE (w.kind, w.name) = (m.kind, m.name) OFFSET 0))
        THEN
            RETURN QUERY SELECT * FROM waiting(array_fill(of_kind, ARRAY[cardinality(names) - half]), names[half + 1:]);
        ELSE
            RETURN QUERY SELECT * FROM fit(of_kind, names[half + 1:], images[half + 1:]);
        END IF;
        RETURN;
    END IF;
    -- The older form may also be from before a delete.
    IF images[1] IS NULL THEN
        misfit.state := 'deleted';
    ELSIF misfit.state = 'crowded' OR (SELECT last_delete > 0 FROM heads WHERE key = key_of(of_kind, names[1])) THEN
        misfit.state := coalesce((SELECT state FROM fit(of_kind, names, '{NULL}')), misfit.state);
    ELSE
        BEGIN
            misfit.state := CASE WHEN (images(of, names))[1] IS NULL THEN 'absent' ELSE 'older' END;
        EXCEPTION WHEN data_exception OR raise_exception THEN
            NULL;  -- The primary key itself differs between the sites.
        END;
    END IF;
    RETURN NEXT misfit;
END $$;

-- The rows in which a lost write may have set a column that is newer than their heads. Placing would leave it there.
CREATE FUNCTION outgrown(of_kind text, names text[], images jsonb[]) RETURNS text[] LANGUAGE plpgsql AS $$
DECLARE
    known text[] := ARRAY(SELECT name FROM columns WHERE relation = relation_of(of_kind));
BEGIN
    RETURN ARRAY(
        SELECT name FROM unnest(names, images) r (name, image)
        WHERE CASE WHEN NOT image ?& known AND image - known = '{}' THEN EXISTS (
            SELECT FROM stranded, jsonb_object_keys(convert_from(data, 'UTF8')::jsonb->'row') set_column
            WHERE key = key_of(of_kind, name) AND NOT deleted AND set_column = ANY (known) AND NOT image ? set_column)
        END);
END $$;

-- By the table's number, since the application's code may run between disabling and enabling, and rename it.
CREATE FUNCTION switch_hooks(of regclass, changes text) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    PERFORM hold_with_name(of, 'SHARE ROW EXCLUSIVE');
    EXECUTE format('ALTER TABLE ONLY %s %s', of, changes);
END $$;

-- The replica's role does not keep a trigger or a rule that is ENABLE ALWAYS or ENABLE REPLICA from running again. This
-- disables those, and returns the SQL that must put them back in the same transaction.
-- Autovacuum gives way only to one who has waited for the `deadlock_timeout`.
CREATE FUNCTION silence(of regclass) RETURNS text LANGUAGE plpgsql AS $$
DECLARE
    usual text[] := swap_settings('{{deadlock_timeout, 100ms}}');
    disabling text;
    enabling text;
BEGIN
    SELECT string_agg(format('DISABLE %s %I', what, name), ', '),
           string_agg(format('ENABLE %s %s %I', CASE mode WHEN 'A' THEN 'ALWAYS' ELSE 'REPLICA' END, what, name), ', ')
    INTO disabling, enabling FROM replica_hooks(of);
    PERFORM switch_hooks(of, disabling) WHERE disabling IS NOT NULL;
    PERFORM swap_settings(usual);
    RETURN CASE WHEN enabling IS NULL THEN '' ELSE format('SELECT switch_hooks(%s::oid, %L)', of::oid, enabling) END;
END $$;

-- An application's transaction that holds a row cannot commit unless this site writes and is whole, so otherwise it is
-- ended. A schema change is waited for, and so is a migration at work. If it wants what this transaction has, this one
-- finds the deadlock first, and so is the one to be rolled back.
CREATE FUNCTION place(of_kind text, names text[]) RETURNS void LANGUAGE plpgsql
SET lock_timeout = '500ms' AS $$
DECLARE
    usual text[] := swap_settings('{{deadlock_timeout, 50ms}, {session_replication_role, replica}, {siteswitch.fitting, on}}');
    of regclass := relation_of(of_kind);
    images jsonb[];
    initials jsonb := initial_values(of);
    afresh text[];
    enabling text;
    states_before text[];
    states_after text[];
BEGIN
    LOOP
        BEGIN
            IF EXISTS (SELECT FROM pg_class WHERE oid = of) THEN  -- Nobody can add a trigger behind this lock.
                PERFORM take_rights(of), hold(of, 'ROW EXCLUSIVE');
            END IF;
            INSERT INTO pending VALUES ('fitting', of_kind);
            enabling := silence(of);
            WITH tried AS (DELETE FROM unplaced u USING unnest(names) n WHERE (u.kind, u.name) = (of_kind, n) RETURNING u.*)
            SELECT array_agg(state ORDER BY name) INTO states_before FROM tried;
            PERFORM note_misplaced(of_kind, names);
            images := with_new_names(of, ARRAY(SELECT initials || (SELECT head_image(of_kind, name)) FROM unnest(names) name));
            IF (SELECT whole AND NOT copied FROM adopted WHERE kind = of_kind) THEN
                images := ARRAY(
                    SELECT CASE WHEN EXISTS (SELECT FROM heads WHERE key = key_of(of_kind, r.name) OFFSET 0) THEN r.image
                           ELSE (SELECT b.image FROM befores b WHERE (b.kind, b.name) = (of_kind, r.name)) END
                    FROM unnest(names, images) r (name, image));
            END IF;
            afresh := CASE WHEN EXISTS (SELECT FROM stranded) THEN outgrown(of_kind, names, images) END;
            IF afresh <> '{}' THEN
                PERFORM fit(of_kind, afresh, array_fill(NULL::jsonb, ARRAY[cardinality(afresh)]));
            END IF;
            WITH misfits AS (INSERT INTO unplaced SELECT * FROM fit(of_kind, names, images) RETURNING *)
            SELECT array_agg(state ORDER BY name) INTO states_after FROM misfits;
            EXECUTE enabling;
            DELETE FROM pending WHERE xid = pg_current_xact_id() AND what = 'fitting';
            PERFORM pass_numbers(of_kind, names);
            -- Trying rows again in vain is no reason to refuse the application's transactions.
            IF (cardinality(states_before) = cardinality(names) AND states_before = states_after) IS NOT TRUE THEN
                UPDATE placings SET count = count + 1;
                PERFORM note_trailing();
                -- The application has not made this change, so it has evicted nothing from its cache for it.
                INSERT INTO pending VALUES ('removed', of_kind), ('removed', '(repairs)');
                PERFORM watch();
            END IF;
            PERFORM swap_settings(usual);
            RETURN;
        EXCEPTION WHEN lock_not_available THEN
            IF (SELECT writable FROM fence) AND (SELECT rows FROM floors) > 0 THEN
                RAISE;
            END IF;
            PERFORM pg_stat_clear_snapshot();
            PERFORM pg_terminate_backend(a.pid) FROM pg_locks l JOIN pg_stat_activity a USING (pid)
            WHERE l.relation = relation_of(of_kind) AND l.database = a.datid AND a.datname = current_database()
              AND a.backend_type = 'client backend' AND a.application_name <> 'siteswitch' AND l.granted
              AND a.xact_start < clock_timestamp() - interval '500ms'
              AND NOT (a.pid IN (SELECT pid FROM pg_locks WHERE (locktype, classid) = ('advisory', 21337))  -- Of `--migrations`.
                       AND (a.state = 'active' OR a.state_change > clock_timestamp() - interval '5s'))
            GROUP BY a.pid HAVING bool_or(l.mode IN ('RowShareLock', 'RowExclusiveLock'))
                              AND NOT bool_or(l.mode IN ('AccessExclusiveLock', 'ShareRowExclusiveLock', 'ShareLock'));
        END;
    END LOOP;
END $$;

-- Rows that kept each other out have all lost their older forms by now, and must be back before anyone looks.
CREATE FUNCTION place_crowded() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    PERFORM place(kind, array_agg(name)) FROM (
        SELECT * FROM unplaced WHERE state = 'crowded' ORDER BY tried DESC
        LIMIT 100 + (SELECT count(*) FROM unplaced WHERE state = 'crowded' AND tried >= now())) newest
    GROUP BY kind;
END $$;

CREATE FUNCTION keep_waiting(kinds text[], names text[], misfits unplaced[]) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    INSERT INTO unplaced SELECT * FROM unnest(misfits)
    ON CONFLICT (kind, name) DO UPDATE SET problem = excluded.problem, state = excluded.state;
    INSERT INTO unplaced SELECT * FROM waiting(kinds, names) ON CONFLICT ON CONSTRAINT unplaced_pkey DO NOTHING;
END $$;

-- The rows of whole transactions go in all together, or else they all wait.
CREATE FUNCTION place_arrivals() RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    whole boolean := current_setting('siteswitch.whole', true) IS NOT DISTINCT FROM 'on';
    misfits unplaced[] := '{}';
BEGIN
    PERFORM pg_advisory_xact_lock(21335, -20);
    BEGIN
        IF whole AND EXISTS (SELECT FROM stuck) THEN
            RAISE SQLSTATE 'SW002';
        ELSIF whole AND current_setting('siteswitch.unplaced', true) = 'on' THEN
            misfits := ARRAY(
                SELECT ROW(kind, name, 'storing it took too long, behind a lock or in a function of its table', 'waiting',
                           clock_timestamp())::unplaced
                FROM pending WHERE xid = pg_current_xact_id() AND what = 'arrived' GROUP BY kind, name);
            RAISE SQLSTATE 'SW002';
        END IF;
        PERFORM place(kind, array_agg(DISTINCT name)) FROM pending
        WHERE xid = pg_current_xact_id() AND what = 'arrived' GROUP BY kind;
        PERFORM place_crowded();
        IF whole AND EXISTS (SELECT FROM stuck) THEN
            misfits := ARRAY(SELECT ROW(s.*)::unplaced FROM stuck s);
            RAISE SQLSTATE 'SW002';
        END IF;
    EXCEPTION WHEN SQLSTATE 'SW002' THEN
        PERFORM keep_waiting(array_agg(kind), array_agg(name), misfits) FROM pending
        WHERE xid = pg_current_xact_id() AND what = 'arrived';
    END;
END $$;

-- All or none. A few of the rows at fault are tried first, since very many may be waiting.
CREATE FUNCTION place_stuck() RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    usual text[] := swap_settings('{{siteswitch.whole, on}}');
    began timestamptz := clock_timestamp();
    misfits unplaced[];
BEGIN
    PERFORM place(kind, array_agg(name)) FROM (SELECT * FROM stuck WHERE state <> 'waiting' LIMIT 100) few GROUP BY kind;
    IF NOT EXISTS (SELECT FROM stuck WHERE tried >= began) THEN
        PERFORM place(kind, array_agg(name)) FROM stuck GROUP BY kind;
        PERFORM place_crowded();
    END IF;
    misfits := ARRAY(SELECT ROW(s.*)::unplaced FROM stuck s WHERE tried >= began);
    IF misfits <> '{}' THEN
        RAISE SQLSTATE 'SW002';
    END IF;
    PERFORM swap_settings(usual);
EXCEPTION WHEN SQLSTATE 'SW002' THEN
    PERFORM swap_settings(usual);
    UPDATE unplaced u SET state = 'waiting' FROM stuck s
    WHERE (u.kind, u.name) = (s.kind, s.name) AND s.state IN ('older', 'absent');
    PERFORM keep_waiting(NULL, NULL, misfits);
END $$;

-- Tries those that have waited longest, and returns how many of them fit now.
CREATE FUNCTION place_again(most integer) RETURNS integer LANGUAGE plpgsql WITH SETTINGS AS $$
DECLARE
    due unplaced[];
    dropped integer := CASE WHEN (SELECT writable FROM fence) THEN drop_drafts(most) END;
BEGIN
    IF dropped > 0 THEN
        RETURN dropped;
    ELSIF EXISTS (SELECT FROM unplaced) OR EXISTS (SELECT FROM waived) THEN
        PERFORM pg_advisory_xact_lock(21335, -20);
        PERFORM place_stuck();
        IF NOT EXISTS (SELECT FROM stuck) THEN
            due := ARRAY(SELECT u FROM unplaced u WHERE state <> 'draft' ORDER BY tried LIMIT most);
            PERFORM place(kind, array_agg(name)) FROM unnest(due) GROUP BY kind;
        END IF;
        DELETE FROM waived w WHERE NOT EXISTS (SELECT FROM unplaced u WHERE (u.kind, u.name) = (w.kind, w.name));
    END IF;
    RETURN (SELECT count(*) FROM unnest(due) d
            WHERE NOT EXISTS (SELECT FROM unplaced u WHERE (u.kind, u.name) = (d.kind, d.name)));
END $$;

-- On an operator's word, the site goes on with the rows that fit. The others are still tried again.
CREATE FUNCTION waive() RETURNS void LANGUAGE plpgsql WITH SETTINGS AS $$
BEGIN
    PERFORM pg_advisory_xact_lock(21335, -20);
    PERFORM place(kind, array_agg(name)) FROM stuck GROUP BY kind;
    PERFORM place_crowded();
    INSERT INTO waived SELECT kind, name FROM unplaced ON CONFLICT ON CONSTRAINT waived_pkey DO NOTHING;
END $$;

CREATE TRIGGER siteswitch_tables AFTER INSERT OR UPDATE OR DELETE ON siteswitch.heads
FOR EACH ROW EXECUTE FUNCTION note_head();
ALTER TABLE siteswitch.heads ENABLE ALWAYS TRIGGER siteswitch_tables;

-- What a reader or a switch must know, in one snapshot: which of these deletes are not applied here, each kind's
-- token, and what keeps the tables from being a true copy.
CREATE FUNCTION standing(
    keys bytea[], versions bigint[],
    OUT unapplied bigint[], OUT tokens jsonb, OUT unfinished text[], OUT problem text, OUT gaps boolean, OUT undead boolean
) LANGUAGE plpgsql STABLE WITH SETTINGS AS $$
DECLARE
    lacking text;
BEGIN
    -- `pg_restore --clean` drops these first, and the heads then move without the tables.
    IF (SELECT count(*) < 2 FROM pg_trigger
        WHERE (tgrelid, tgname) IN ((to_regclass('siteswitch.heads'), 'siteswitch_tables'), (to_regclass('siteswitch_tables.pending'), 'finish')))
    THEN
        RAISE 'it lacks a trigger that places rows, as when a restore is under way or broke off. Finish the restore, or repeat it';
    ELSIF is_half_restored() THEN
        RAISE '%', unfinished_restore();
    END IF;
    unapplied := ARRAY(  -- A transaction that used its deleted keys again has left no tombstone.
        SELECT v FROM unnest(keys, versions) d (k, v)
        WHERE coalesce((SELECT CASE WHEN substr(k, 1, 6) = 'table:' THEN version ELSE last_delete END
                        FROM heads WHERE key = k), 0) < v
          AND NOT EXISTS (SELECT FROM losses WHERE version = v OFFSET 0));
    tokens := (SELECT coalesce(jsonb_object_agg(kind, coalesce(token, '')), '{}')
               FROM (SELECT kind, string_agg(token::text, '+' ORDER BY token) AS token FROM removals GROUP BY kind) removed
               FULL JOIN (SELECT kind FROM adopted WHERE enforced) kinds USING (kind));
    unfinished := ARRAY(SELECT kind FROM adopted WHERE (enforced OR relation IS NULL) AND NOT whole ORDER BY kind);
    problem := (SELECT format('row %s of %s does not fit: %s', name, substr(kind, 7), u.problem)
                FROM unplaced u ORDER BY state, tried LIMIT 1);
    gaps := EXISTS (SELECT FROM siteswitch_tables.gaps);
    IF NOT gaps AND EXISTS (SELECT FROM drafted JOIN adopted USING (relation) WHERE filled) THEN
        problem := (SELECT format('a migration has changed rows of %s here. Run that at the writer too, and then `adopt`',
                                  min(substr(kind, 7))) FROM drafted JOIN adopted USING (relation) WHERE filled);
        gaps := true;
    END IF;
    -- Under that name the row has an older value, or none. A standby may trail, but a writer may not.
    gaps := gaps OR (SELECT writable FROM fence) IS TRUE AND EXISTS (
        SELECT FROM unplaced u WHERE u.problem LIKE '%, or has it under another name'
        AND NOT EXISTS (SELECT FROM waived w WHERE (w.kind, w.name) = (u.kind, u.name) OFFSET 0));
    gaps := gaps OR has_miscomputed();
    IF misnamed_columns() IS NOT NULL THEN
        problem := misnamed_columns();
        gaps := true;
    END IF;
    SELECT CASE WHEN verified->>'table' <> relation::oid::text
                THEN 'its tables have been restored from a dump, and the auditors have yet to see that they have their rows'
                ELSE format('a crash has emptied %s, which is unlogged, and the auditors have yet to put its rows back', substr(kind, 7)) END
    INTO lacking FROM adopted, LATERAL (SELECT relpersistence FROM pg_class WHERE oid = relation OFFSET 0) c
    WHERE enforced AND (verified->>'table' <> relation::oid::text OR CASE
        WHEN relpersistence = 'u' THEN pg_relation_size(relation) = 0 AND EXISTS (SELECT FROM live_heads(kind)) END) LIMIT 1;
    IF FOUND THEN
        problem := lacking;
        gaps := true;
    END IF;
    IF EXISTS (SELECT FROM forgotten_changes()) THEN
        problem := (SELECT format('its database was restored to before a change to %s was recorded. If it lacks that change, run it there again before `adopt`',
                                  string_agg(DISTINCT substr(kind, 7), ', ')) FROM forgotten_changes());
        gaps := true;
    END IF;
    IF EXISTS (SELECT FROM holes) THEN
        problem := 'a restored database has lost rows of committed transactions, which `rejoin` or `reconcile` puts back';
        gaps := true;
    END IF;
    IF EXISTS (SELECT FROM remade) THEN
        problem := (SELECT min(reason) FROM remade);
        gaps := true;
    END IF;
    undead := EXISTS (SELECT FROM unplaced WHERE state = 'deleted');
END $$;
