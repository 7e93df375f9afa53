-- No command of an owner's leaves an adopted table in a state that the harness cannot keep. Each definition ends with this
-- check of what it has left in the catalog, so it does not matter how the command was spelt, or what ran within it.
--
-- Only what the transaction itself has written counts, so that a table which an earlier release let go wrong can be put right.

-- The relations that the command has made or changed, or whose indexes, constraints, triggers, policies or rules it has.
CREATE FUNCTION defined_relations() RETURNS oid[] LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN array_remove(ARRAY(
        SELECT CASE classid
            WHEN 'pg_class'::regclass THEN coalesce((SELECT indrelid FROM pg_index WHERE indexrelid = objid), objid)
            WHEN 'pg_constraint'::regclass THEN (SELECT conrelid FROM pg_constraint WHERE oid = objid)
            WHEN 'pg_trigger'::regclass THEN (SELECT t.tgrelid FROM pg_trigger t WHERE t.oid = objid)
            WHEN 'pg_policy'::regclass THEN (SELECT polrelid FROM pg_policy WHERE oid = objid)
            WHEN 'pg_rewrite'::regclass THEN (SELECT ev_class FROM pg_rewrite WHERE oid = objid) END
        FROM pg_event_trigger_ddl_commands()), NULL);
END $$;

-- A restore disables triggers, and only a superuser can run one that does. `unwatched` then has the table.
CREATE FUNCTION has_harness_rights() RETURNS boolean LANGUAGE sql STABLE AS $$
    SELECT pg_has_role(caller(), current_user, 'MEMBER')
$$;

-- A snapshot does not show an adoption that is newer, but a unique index does.
CREATE FUNCTION expect_no_unseen_adoption(tables oid[]) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    INSERT INTO adopted SELECT kind_by_name(oid), NULL, false, false, 0 FROM pg_class c
    WHERE oid = ANY (tables) AND relkind = 'r' AND relpersistence <> 't' AND relnamespace <> 'siteswitch_tables'::regnamespace
      AND NOT EXISTS (SELECT FROM adopted WHERE relation = c.oid AND enforced)
    ON CONFLICT (kind) DO NOTHING;
    RAISE SQLSTATE 'SW001';
EXCEPTION WHEN SQLSTATE 'SW001' THEN
END $$;

-- What this transaction has done to the sequence that keeps the sites from taking every other number, if anything.
CREATE FUNCTION sequence_flaw(sequence regclass) RETURNS text LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN (
        SELECT CASE WHEN (is_new OR age(s.xmin) <= 0) AND seqincrement NOT IN (1, 2) THEN format('count by %s', seqincrement)
                    WHEN (is_new OR age(s.xmin) <= 0) AND seqcycle THEN 'cycle'
                    WHEN (is_new OR age(c.xmin) <= 0) AND relpersistence = 'u' THEN 'be unlogged' END
        FROM pg_sequence s JOIN pg_class c ON c.oid = seqrelid, LATERAL (SELECT EXISTS (
            SELECT FROM pg_depend WHERE (classid, objid) = (c.tableoid, c.oid) AND deptype IN ('a', 'i') AND age(xmin) <= 0)) d (is_new)
        WHERE seqrelid = sequence);
END $$;

CREATE FUNCTION expect_kept(defined oid[]) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    -- A change that is made through a parent fires no trigger of its child's, and a child's rows show in its parent.
    reached oid[] := defined || ARRAY(
        SELECT inhparent FROM pg_inherits WHERE inhrelid = ANY (defined)
        UNION SELECT inhrelid FROM pg_inherits WHERE inhparent = ANY (defined)
        UNION SELECT refobjid FROM pg_depend WHERE classid = 'pg_class'::regclass AND objid = ANY (defined)
                                               AND refclassid = 'pg_class'::regclass AND deptype IN ('a', 'i'));
    refused text;
    hint text;
BEGIN
    -- The harness itself puts sequences right, and lets go of tables, in whatever state it finds them.
    IF current_setting('application_name') = 'siteswitch' AND has_harness_rights() THEN
        RETURN;
    END IF;
    PERFORM expect_no_unseen_adoption(reached) WHERE reads_a_snapshot();
    PERFORM keep_disowned(defined);
    WITH kept AS MATERIALIZED (SELECT kind, relation FROM adopted WHERE enforced AND relation::oid = ANY (reached))
    SELECT deed, way_out INTO refused, hint FROM (
        SELECT 1, format('make %s a partition or a child of %s: changes to the adopted table would not all be copied',
                         inhrelid::regclass, inhparent::regclass), 'Run `siteswitch adopt --remove` for that table first.'
        FROM kept, LATERAL (SELECT * FROM pg_inherits WHERE inhrelid = relation AND age(xmin) <= 0
                            UNION ALL SELECT * FROM pg_inherits WHERE inhparent = relation AND age(xmin) <= 0) kin
        UNION ALL
        SELECT 2, format('leave %s unlogged: a crash would empty it', relation), 'Its rows go through the journal anyway. Keep it logged.'
        FROM kept JOIN pg_class c ON c.oid = relation WHERE relpersistence = 'u' AND age(c.xmin) <= 0
        UNION ALL
        SELECT 3, format('let the sequence %s %s: each site takes every other number, and none twice', sequence, flaw),
               'Have the application draw its numbers one at a time, or take the table out with `siteswitch adopt --remove`.'
        FROM (SELECT q.sequence FROM kept, LATERAL (SELECT * FROM sequences WHERE relation = kept.relation OFFSET 0) q
              UNION ALL SELECT sequence FROM loose WHERE sequence::oid = ANY (defined)) counters, sequence_flaw(sequence) flaw
        WHERE flaw IS NOT NULL
        UNION ALL
        SELECT 4, format('make, change or disable the trigger %s of %s: changes to the table would not all be copied', tgname, relation),
               'Disable and enable the application''s own triggers by name.'
        FROM kept JOIN pg_trigger t ON tgrelid = relation
        WHERE age(t.xmin) <= 0 AND (tgfoid = 'capture'::regproc OR is_own_name(tgname)) AND NOT is_as_adopted(t, kind)
          AND NOT has_harness_rights()
    ) refusals (turn, deed, way_out) ORDER BY turn LIMIT 1;
    IF FOUND THEN
        RAISE insufficient_privilege USING MESSAGE = 'siteswitch refuses to ' || refused, HINT = hint;
    END IF;
    PERFORM mend_restarted(reached);
END $$;

-- An owner's restore is refused this too, since anyone can pass for one. It can still drop the table.
CREATE FUNCTION expect_triggers_kept() RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    gone record;
BEGIN
    FOR gone IN
        SELECT c.oid, address_names[3] AS name FROM pg_event_trigger_dropped_objects()
        JOIN pg_namespace n ON nspname = address_names[1] JOIN pg_class c ON (relname, relnamespace) = (address_names[2], n.oid)
        WHERE object_type = 'trigger' AND is_own_name(address_names[3])
    LOOP
        CONTINUE WHEN has_harness_rights();
        PERFORM expect_no_unseen_adoption(ARRAY[gone.oid]) WHERE reads_a_snapshot();
        IF EXISTS (SELECT FROM adopted WHERE relation = gone.oid AND enforced) THEN
            RAISE insufficient_privilege USING
                MESSAGE = format('siteswitch refuses to drop the trigger %s of %s: changes to the table would not all be copied',
                                 gone.name, gone.oid::regclass),
                HINT = 'Run `siteswitch adopt --remove` for that table.';
        END IF;
    END LOOP;
END $$;
