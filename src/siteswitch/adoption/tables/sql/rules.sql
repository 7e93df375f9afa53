-- A table's rules are its constraints, unique indexes, triggers, policies and rewrite rules. A restore drops them with the
-- very statements that a migration sends, and may never put them back. So they are listed in the transaction that makes
-- them, only a migration takes one off the list, and no table is served while a listed rule is missing.

-- Types and names are as `pg_event_trigger_dropped_objects` gives them.
CREATE TABLE rules (relation regclass, type text, name text, PRIMARY KEY (relation, type, name));

-- The `present_watch` under which the tables were last seen to have every listed rule. While that is still the present
-- one, the event triggers have seen each change since, and nobody need compare the list with the catalog.
CREATE TABLE rules_watch AS SELECT '' AS token;

-- No restore drops a NOT NULL. The harness sees to its own triggers, and a dump leaves out an index that is not valid.
CREATE FUNCTION rules_of(of oid, OUT type text, OUT name text) RETURNS SETOF record LANGUAGE sql STABLE AS $$
    SELECT 'table constraint', conname::text FROM pg_constraint WHERE conrelid = of AND contype IN ('p', 'u', 'f', 'c', 'x')
    UNION ALL
    SELECT 'index', (SELECT relname::text FROM pg_class WHERE oid = indexrelid) FROM pg_index
    WHERE indrelid = of AND indisunique AND indisvalid AND NOT EXISTS (
        SELECT FROM pg_constraint WHERE conrelid = of AND conindid = indexrelid AND contype IN ('p', 'u') OFFSET 0)
    UNION ALL
    SELECT 'trigger', tgname::text FROM pg_trigger WHERE tgrelid = of AND NOT tgisinternal
      AND (SELECT pronamespace FROM pg_proc WHERE oid = tgfoid) <> to_regnamespace('siteswitch_tables')
    UNION ALL SELECT 'policy', polname::text FROM pg_policy WHERE polrelid = of
    UNION ALL SELECT 'rule', rulename::text FROM pg_rewrite WHERE ev_class = of
$$;

-- A restore makes the event triggers and the list anew, so this differs after one, wherever its dump came from.
CREATE FUNCTION present_watch() RETURNS text LANGUAGE sql STABLE AS $$
    SELECT concat_ws(' ', to_regclass('siteswitch_tables.rules')::oid, oid, xmin) FROM pg_event_trigger
    WHERE evtname = 'siteswitch_dropped'
$$;

CREATE FUNCTION are_rules_watched() RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN EXISTS (SELECT FROM rules_watch WHERE token = present_watch());
END $$;

-- `pg_restore --clean` drops the event triggers before any rule, and makes them last.
CREATE FUNCTION has_event_triggers() RETURNS boolean LANGUAGE sql STABLE AS $$
    SELECT count(*) = 6 FROM pg_event_trigger WHERE evtname IN (
        'siteswitch_altering', 'siteswitch_rewriting', 'siteswitch_altered',
        'siteswitch_defining', 'siteswitch_defined', 'siteswitch_dropped')
$$;

-- What shows that a restore is under way or has left a table without a rule, and the way out. Null if nothing does.
CREATE FUNCTION unfinished_restore() RETURNS text LANGUAGE plpgsql STABLE AS $$
BEGIN
    IF NOT has_event_triggers() THEN
        RETURN 'it lacks an event trigger, as when a restore is under way or broke off. Finish the restore, or repeat it';
    ELSIF are_rules_watched() THEN
        RETURN NULL;
    END IF;
    RETURN (
        SELECT format('a restore has left %s without its %s %s. Finish the restore, repeat it, or add that yourself, if need be as NOT VALID',
                      substr(kind, 7), replace(type, 'table ', ''), name)
        FROM adopted a, LATERAL (SELECT type, name FROM rules r WHERE r.relation = a.relation
                                 EXCEPT SELECT * FROM rules_of(a.relation)) missing
        WHERE enforced AND EXISTS (SELECT FROM pg_class WHERE oid = a.relation OFFSET 0) ORDER BY kind, name LIMIT 1);
END $$;

CREATE FUNCTION is_half_restored() RETURNS boolean LANGUAGE sql STABLE RETURN unfinished_restore() IS NOT NULL;

-- A name that has gone while the event triggers watched was renamed, or is an index's that is being dropped concurrently.
CREATE FUNCTION list_rules(of regclass) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    WITH present AS MATERIALIZED (SELECT * FROM rules_of(of)),
         gone AS (DELETE FROM rules WHERE relation = of AND (type, name) NOT IN (TABLE present) AND are_rules_watched())
    INSERT INTO rules SELECT of, * FROM (TABLE present EXCEPT SELECT type, name FROM rules WHERE relation = of) added
    ON CONFLICT ON CONSTRAINT rules_pkey DO NOTHING;
END $$;

-- For the auditors. It lists the rules of tables that an earlier release adopted, and resumes the watch after a restore.
CREATE FUNCTION tend_rules() RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    seen text := (SELECT token FROM rules_watch);
BEGIN
    IF seen <> present_watch() THEN  -- A restore that drops a rule meanwhile changes the token, and so fails the condition.
        UPDATE rules_watch SET token = present_watch() WHERE token = seen AND NOT is_half_restored();
    END IF;
    -- A superuser has dropped a rule with the event triggers off, and may be restoring.
    UPDATE rules_watch SET token = gen_random_uuid() WHERE token = present_watch() AND EXISTS (
        SELECT FROM adopted a JOIN pg_class c ON c.oid = a.relation, LATERAL (
            SELECT type, name FROM rules r WHERE r.relation = a.relation EXCEPT SELECT * FROM rules_of(a.relation)
            EXCEPT SELECT 'index', relname::text FROM pg_index JOIN pg_class i ON i.oid = indexrelid WHERE indrelid = c.oid) missing
        WHERE enforced);
    IF are_rules_watched() THEN
        PERFORM list_rules(relation) FROM adopted WHERE enforced AND relation IS NOT NULL;
        DELETE FROM rules r WHERE NOT EXISTS (SELECT FROM adopted a WHERE a.relation = r.relation AND enforced);
    END IF;
END $$;

-- At the end of a command that may have added or renamed a rule.
CREATE FUNCTION list_defined_rules() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    PERFORM list_rules(relation) FROM adopted WHERE relation::oid = ANY (defined_relations());
END $$;

-- Every dump begins by setting these. A migration tool may set one or two.
CREATE FUNCTION is_running_a_dump() RETURNS boolean LANGUAGE sql AS $$
    SELECT NOT current_setting('check_function_bodies')::boolean AND (
        SELECT count(*) = 3 FROM pg_settings WHERE source = 'session' AND (name, setting) IN (
            ('statement_timeout', '0'), ('idle_in_transaction_session_timeout', '0'), ('client_min_messages', 'warning')))
$$;

-- Whether the command that is dropping a rule is known to be no restore's. Anyone can change these settings, but only a
-- table's owner can drop its rules.
CREATE FUNCTION is_migrating() RETURNS boolean LANGUAGE plpgsql AS $$
BEGIN
    RETURN (current_setting('siteswitch.migration', true) = 'on' AND NOT is_running_a_dump()
        -- An unchanged application migrates on any of its connections. Every dump begins by turning this check off.
        OR current_setting('siteswitch.gateway', true) <> '' AND current_setting('check_function_bodies')::boolean
        -- No dump drops a column, or an index concurrently. Such an index is also past saving by now.
        OR EXISTS (SELECT FROM pg_event_trigger_dropped_objects() WHERE object_type = 'table column')
        OR current_query() ~* '\mDROP\s+INDEX\s+CONCURRENTLY\M'
        -- The harness's own: see `alter_added_key` and `put_committed_rows`.
        OR current_setting('siteswitch.yielding', true) = 'on'
        OR EXISTS (SELECT FROM pending WHERE xid = pg_current_xact_id() AND what = 'confined')) IS TRUE;
END $$;

-- A command may drop a rule and make it again. One that drops the table too is for `remade` and `vet_commit`.
CREATE FUNCTION unlist_dropped_rules() RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    gone record;
BEGIN
    FOR gone IN
        SELECT r.*, kind FROM pg_event_trigger_dropped_objects() d
        JOIN rules r ON (r.type, r.name) = (d.object_type, d.address_names[cardinality(d.address_names)])
        JOIN adopted a ON a.relation = r.relation AND enforced JOIN pg_class c ON c.oid = r.relation
        WHERE relnamespace = to_regnamespace(quote_ident(d.address_names[1]))
          AND (r.type = 'index' OR relname = d.address_names[2])
          AND (r.type, r.name) NOT IN (SELECT * FROM rules_of(r.relation))
    LOOP
        IF current_setting('application_name') = 'pg_restore' THEN  -- It may go on, but the rule stays on the list.
            UPDATE rules_watch SET token = gen_random_uuid();
        ELSIF is_migrating() THEN
            DELETE FROM rules WHERE (relation, type, name) = (gone.relation, gone.type, gone.name);
        ELSE
            RAISE insufficient_privilege USING
                MESSAGE = format('siteswitch refuses to drop the %s %s of %s outside a migration',
                                 replace(gone.type, 'table ', ''), gone.name, substr(gone.kind, 7)),
                HINT = 'In a migration, run `RESET check_function_bodies; SET siteswitch.migration = on` first. '
                       'To restore a dump, follow the runbook.';
        END IF;
    END LOOP;
END $$;
