-- From the application's tables to revisions, and the fence on those tables.

-- The setting only spares the guard a call. A session that changes it gets its own commit refused.
CREATE FUNCTION watch() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    PERFORM set_config('siteswitch.watched', 'on', true);
    IF NOT EXISTS (SELECT FROM pending WHERE xid = pg_current_xact_id() AND what = 'watch') THEN
        INSERT INTO pending VALUES ('watch');
    END IF;
END $$;

-- A transaction may build only on the writer's rows. So it must not have been open while this site was the standby, or
-- while rows were placed here: placing checks no foreign key, and takes none of the locks that the application relies on.
-- The time covers its reads too. The count covers its writes whatever the clock does, and a placing that had yet to commit.
CREATE FUNCTION began_in_time() RETURNS boolean LANGUAGE plpgsql SECURITY DEFINER WITH SETTINGS AS $$
BEGIN
    RETURN now() <= clock_timestamp()
        AND (SELECT to_timestamp(last_value / 1e6) NOT BETWEEN now() AND clock_timestamp() FROM trailed_at)
        AND (SELECT coalesce(current_setting('siteswitch.placings', true), '') IN ('', count::text) FROM placings);
END $$;

CREATE FUNCTION note_trailing() RETURNS bigint LANGUAGE sql
RETURN setval('trailed_at', (1e6 * extract(epoch FROM clock_timestamp()))::bigint);

CREATE FUNCTION refuse_strange_trigger() RETURNS boolean LANGUAGE plpgsql AS $$
BEGIN
    RAISE insufficient_privilege USING MESSAGE = 'siteswitch refuses this change: a trigger that `adopt` did not make calls its function';
END $$;

-- For a trigger that lacks these transition tables. The search would otherwise end at its caller's temporary views.
CREATE VIEW old_rows AS SELECT WHERE refuse_strange_trigger();
CREATE VIEW new_rows AS SELECT WHERE refuse_strange_trigger();

-- Its arguments are the kind, and whether the table is enforced. The rows themselves are read only at the commit, when
-- the application's own triggers have had their say.
-- Anyone can make a trigger that calls it, and give its transition tables any names. So it names each table with its schema.
CREATE FUNCTION capture() RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER WITH SETTINGS AS $$
DECLARE
    naming pg_catalog.text;
    noted bigint := 1;
    size pg_catalog.jsonb;
BEGIN
    IF EXISTS (SELECT FROM siteswitch_tables.pending WHERE xid = pg_current_xact_id_if_assigned() AND what = 'fitting' AND kind = TG_ARGV[0]) THEN
        RETURN NULL;
    ELSIF NOT EXISTS (SELECT FROM siteswitch_tables.adopted WHERE kind = TG_ARGV[0] AND relation = TG_RELID) THEN
        IF kind_by_name(TG_RELID) IS DISTINCT FROM TG_ARGV[0] OR TG_TABLE_NAME ~ '\.' OR starts_with(TG_TABLE_SCHEMA, 'pg_')
        THEN  -- Anyone can make such a trigger.
            RAISE insufficient_privilege USING
                MESSAGE = format('siteswitch refuses this change to %s: it has the triggers of another table', TG_TABLE_NAME);
        END IF;
    END IF;
    IF reads_a_snapshot() THEN  -- It fails for a column that has lost its name since, which would be taken for a function's.
        PERFORM has_column_privilege(TG_RELID, attname, 'SELECT') FROM pg_catalog.pg_constraint
        JOIN pg_catalog.pg_attribute ON attrelid = conrelid AND attnum = ANY (conkey) WHERE conrelid = TG_RELID AND contype = 'p';
    END IF;
    IF TG_LEVEL = 'ROW' AND TG_ARGV[1]::boolean THEN
        RAISE insufficient_privilege USING
            MESSAGE = format('siteswitch refuses a subscription''s change to %s: it has no epoch and no intent', TG_TABLE_NAME);
    END IF;
    IF TG_WHEN = 'BEFORE' AND TG_OP = 'TRUNCATE' THEN  -- Only a table that is observed has this trigger.
        INSERT INTO siteswitch_tables.pending SELECT 'measured', TG_ARGV[0], jsonb_build_array(count(*), 0)
        FROM read_table('SELECT NULL::text, NULL::jsonb FROM ONLY ', TG_RELID, ' LIMIT MAX_ROWS + 1');
        RETURN NULL;
    ELSIF TG_WHEN = 'BEFORE' THEN
        PERFORM mend_before_use(TG_ARGV[0]);
        RETURN NULL;
    ELSIF NOT TG_ARGV[1]::boolean THEN
        IF TG_OP IN ('INSERT', 'UPDATE') THEN
            SELECT (key_sql(TG_RELID)).naming INTO naming FROM pg_catalog.pg_constraint WHERE conrelid = TG_RELID AND contype = 'p';
            EXECUTE format('SELECT jsonb_build_array(count(*), sum(octet_length(concat(t.*))), min(%1$s), max(%1$s)) FROM new_rows t',
                           format('octet_length(convert_to(%s, ''UTF8''))', coalesce(naming, 'NULL'))) INTO size;
        ELSIF TG_OP = 'DELETE' THEN
            SELECT jsonb_build_array(count(*), 0) INTO size FROM old_rows;
        END IF;
        PERFORM observe(TG_ARGV[0], TG_OP, size);
    ELSE
        -- An unchanged application may tell its user of success before it commits, so it must hear of a refusal now.
        IF current_setting('siteswitch.gateway', true) = 'on' THEN
            IF NOT EXISTS (SELECT FROM siteswitch.fence WHERE writable) THEN
                RAISE read_only_sql_transaction USING
                    MESSAGE = format('siteswitch refuses this change to %s: this site takes no writes now', TG_TABLE_NAME);
            END IF;
        END IF;
        IF coalesce(current_setting('siteswitch.placings', true), '') = '' THEN  -- Even if no row matched.
            PERFORM set_config('siteswitch.placings', count::text, true) FROM siteswitch_tables.placings;
            PERFORM pg_current_xact_id(), pg_advisory_xact_lock_shared(21335, -24);  -- These outlast a RESET ALL.
        END IF;
        IF TG_OP IN ('DELETE', 'TRUNCATE') THEN  -- Its commit is acknowledged as a delete, whatever rows it ends with.
            PERFORM pg_advisory_xact_lock_shared(21335, -25);
            INSERT INTO siteswitch_tables.pending VALUES ('tried', TG_ARGV[0]);  -- So the guard must make that commit too.
            PERFORM watch();
        END IF;
        IF TG_OP = 'TRUNCATE' THEN
            PERFORM note_truncated(TG_RELID, TG_ARGV[0]), mend_restarted(ARRAY[TG_RELID]);
            RETURN NULL;
        END IF;
        naming := (key_sql(TG_RELID)).naming;
        EXECUTE 'INSERT INTO siteswitch_tables.pending ' || concat_ws(' UNION ',
            CASE WHEN TG_OP <> 'INSERT' THEN format('SELECT ''changed'', $1, %s FROM old_rows t', naming) END,
            CASE WHEN TG_OP <> 'DELETE' THEN format('SELECT ''changed'', $1, %s FROM new_rows t', naming) END)
        USING TG_ARGV[0];
        GET DIAGNOSTICS noted := ROW_COUNT;
        IF TG_OP = 'DELETE' AND noted > 0 THEN  -- If the transaction uses a key again, only this tells that from an edit.
            EXECUTE format('INSERT INTO siteswitch_tables.pending SELECT ''removed'', $1, %s FROM old_rows t', naming) USING TG_ARGV[0];
        ELSIF TG_OP = 'UPDATE' AND noted > 1 THEN  -- So too for a key that its row has left. Both lists have one order.
            EXECUTE format(
                'INSERT INTO siteswitch_tables.pending SELECT ''removed'', $1, name FROM (
                     SELECT row_number() OVER (), %1$s FROM old_rows t
                     EXCEPT SELECT row_number() OVER (), %1$s FROM new_rows t) vacated (n, name)', naming) USING TG_ARGV[0];
        END IF;
        -- A snapshot from before a change to the table may show a column's earlier type, and its transaction cannot commit.
        IF (SELECT whole AND NOT copied FROM siteswitch_tables.adopted WHERE kind = TG_ARGV[0])
            AND NOT (reads_a_snapshot() AND was_redefined(TG_RELID))
        THEN
            IF TG_OP <> 'INSERT' THEN
                EXECUTE format('INSERT INTO siteswitch_tables.befores SELECT $1, %s, %s FROM old_rows t ON CONFLICT ON CONSTRAINT befores_pkey DO NOTHING',
                               naming, image_sql(TG_RELID)) USING TG_ARGV[0];
            END IF;
            IF TG_OP <> 'DELETE' THEN
                EXECUTE format('INSERT INTO siteswitch_tables.befores SELECT $1, %s FROM new_rows t ON CONFLICT ON CONSTRAINT befores_pkey DO NOTHING', naming)
                USING TG_ARGV[0];
            END IF;
        END IF;
    END IF;
    IF noted > 0 THEN
        PERFORM watch();
    END IF;
    RETURN NULL;
END $$;

-- Runs as the transaction commits, or at the application's SET CONSTRAINTS ALL IMMEDIATE. It tells them apart by
-- deferring itself: only at a commit does it then run again within the same statement, while it is deferred.
CREATE FUNCTION finish() RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER WITH SETTINGS AS $$
DECLARE
    statement text := statement_timestamp();
    stray text;
BEGIN
    IF is_read_only() AND NOT EXISTS (SELECT FROM pending WHERE xid = NEW.xid AND what NOT IN ('watch', 'round')) THEN
        RETURN NULL;
    ELSIF NEW.kind = 'probe' THEN
        DELETE FROM pending WHERE xid = NEW.xid AND what = 'watch' AND kind = 'probe';
        RETURN NULL;
    END IF;
    IF EXISTS (SELECT FROM pending WHERE xid = NEW.xid AND what IN ('changed', 'tried', 'observed', 'notes')) THEN
        IF NEW.name IS DISTINCT FROM statement OR NOT is_committing() THEN
            SET CONSTRAINTS siteswitch_tables.finish DEFERRED;
            INSERT INTO pending VALUES ('watch', NULL, statement);
            RETURN NULL;
        END IF;
        SELECT kind INTO stray FROM pending WHERE xid = NEW.xid AND what IN ('changed', 'tried') LIMIT 1;
        IF FOUND THEN
            RAISE insufficient_privilege USING
                MESSAGE = format('siteswitch refuses this change to %s: it has no epoch and no intent', substr(stray, 7)),
                HINT = 'Commit through the guard, so that the change is fenced, journaled and copied to the other site.';
        END IF;
        INSERT INTO bypasses AS b
        SELECT kind, name, session_user, current_setting('application_name'), pg_backend_pid(), count(*), now()
        FROM pending WHERE xid = NEW.xid AND what = 'observed' GROUP BY kind, name
        ON CONFLICT ON CONSTRAINT bypasses_pkey
        DO UPDATE SET statements = b.statements + excluded.statements, latest = now();
    END IF;
    IF EXISTS (SELECT FROM pending WHERE xid = NEW.xid AND what = 'arrived') THEN
        PERFORM place_arrivals();
    END IF;
    IF EXISTS (SELECT FROM pending WHERE xid = NEW.xid AND what = 'removed') THEN
        PERFORM renew_tokens(ARRAY(SELECT DISTINCT kind FROM pending WHERE xid = NEW.xid AND what = 'removed'));
    END IF;
    DELETE FROM pending WHERE xid = NEW.xid AND what NOT IN ('altering', 'confined');  -- Code within those can fire this.
    PERFORM set_config('siteswitch.watched', 'off', true);
    RETURN NULL;
END $$;

CREATE CONSTRAINT TRIGGER finish AFTER INSERT ON pending INITIALLY DEFERRED
FOR EACH ROW WHEN (NEW.what = 'watch') EXECUTE FUNCTION finish();
ALTER TABLE pending ENABLE ALWAYS TRIGGER finish;

-- The rows that this transaction has changed.
CREATE FUNCTION changed(OUT kind text, OUT name text, OUT image jsonb) RETURNS SETOF record LANGUAGE plpgsql AS $$
DECLARE
    part record;
BEGIN
    FOR part IN
        SELECT p.kind, array_agg(DISTINCT p.name ORDER BY p.name) AS names FROM pending p
        WHERE xid = pg_current_xact_id() AND what = 'changed' GROUP BY p.kind ORDER BY p.kind
    LOOP
        RETURN QUERY SELECT part.kind, * FROM unnest(part.names, images(relation_of(part.kind), part.names));
    END LOOP;
END $$;

CREATE TYPE change AS (
    kind text,
    name text,
    image jsonb,
    version bigint,
    -- The key must have no revision at or above this.
    below bigint,
    request bytea,
    origin bigint
);

-- Adds the revisions of rows that `adopt` copies as they stand, all or none.
-- Returns the verdict that stopped it, if any.
CREATE FUNCTION record(changes change[], tombstones_floor bigint, rows_floor bigint) RETURNS text
LANGUAGE plpgsql AS $$
DECLARE
    usual text[] := swap_settings('{{siteswitch.recording, on}}');
    refusal text;
    settings jsonb := (SELECT jsonb_object_agg(kind, settings_for_copy(relation_of(kind), names, held => false))
                       FROM (SELECT kind, array_agg(name) AS names FROM unnest(changes) GROUP BY kind) kinds);
BEGIN
    SELECT min(result) INTO refusal FROM unnest(commit_writes(ARRAY(
        SELECT ROW(
            ROW(version, key_of(kind, name), image IS NULL, false, NULL, NULL, NULL, '\x90',
                with_settings(data_of(image), settings #> ARRAY[kind, name]), 'commit', NULL, NULL, NULL, NULL)::revisions,
            NULL, NULL, below, request, coalesce(origin, 0), NULL, NULL)::write
        FROM unnest(changes)), tombstones_floor, rows_floor))
    WHERE result NOT IN ('CREATED', 'REPLACED');
    IF refusal IS NOT NULL THEN
        RAISE SQLSTATE 'SW001';
    END IF;
    IF EXISTS (SELECT FROM unplaced) THEN
        DELETE FROM unplaced u USING unnest(changes) c WHERE (u.kind, u.name) = (c.kind, c.name);
    END IF;
    PERFORM swap_settings(usual);
    RETURN NULL;
EXCEPTION WHEN SQLSTATE 'SW001' THEN
    PERFORM swap_settings(usual);
    RETURN refusal;
END $$;
