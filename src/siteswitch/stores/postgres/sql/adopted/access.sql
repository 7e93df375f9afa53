-- How a function that has the harness's rights checks who calls it.

-- The guard works in the application's session, as the application's user. It proves itself by this secret, which it reads
-- on a connection of the harness's own. See protocol/proofs.py.
CREATE TABLE guard_secret AS SELECT gen_random_uuid()::text AS name, gen_random_uuid()::text AS secret;

CREATE FUNCTION challenge() RETURNS text LANGUAGE plpgsql SECURITY DEFINER WITH SETTINGS AS $$
BEGIN
    IF current_setting('client_min_messages') ~ '^(debug|log)' THEN  -- Such messages can quote a proof.
        SET LOCAL client_min_messages = notice;
    END IF;
    RETURN (SELECT concat_ws(' ', name, pg_backend_pid(), pg_current_xact_id()) FROM guard_secret);
END $$;

-- A proof serves one purpose, in one transaction.
CREATE FUNCTION expect_guard(purpose text, proof bigint) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    IF NOT EXISTS (SELECT FROM guard_secret WHERE int8send(proof) = substr(sha256(convert_to(
        concat_ws(' ', secret, name, pg_backend_pid(), pg_current_xact_id(), purpose), 'UTF8')), 1, 8))
    THEN
        RAISE insufficient_privilege USING MESSAGE = 'siteswitch takes this call only from its guard';
    END IF;
END $$;

-- Confined code acts for its owner, in whichever session it runs.
CREATE FUNCTION caller() RETURNS name LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN coalesce((SELECT pg_get_userbyid(kind::oid) FROM pending WHERE xid = pg_current_xact_id_if_assigned() AND what = 'confined'
                     ORDER BY name::integer DESC LIMIT 1), session_user);
END $$;

-- For the steps of a migration. Whoever owns a table can hold up its rows anyway.
CREATE FUNCTION expect_owner() RETURNS void LANGUAGE plpgsql STABLE AS $$
BEGIN
    IF NOT pg_has_role(caller(), current_user, 'MEMBER') AND NOT EXISTS (
        SELECT FROM pg_trigger JOIN pg_class c ON c.oid = tgrelid
        WHERE tgfoid = 'siteswitch_tables.capture'::regproc AND pg_has_role(caller(), relowner, 'MEMBER')
          AND EXISTS (SELECT FROM adopted WHERE relation = c.oid OR kind = kind_by_name(c.oid)))
    THEN
        RAISE insufficient_privilege USING MESSAGE = 'siteswitch takes a migration only from the owner of an adopted table';
    END IF;
END $$;

CREATE FUNCTION kind_by_name(of regclass) RETURNS text LANGUAGE sql STABLE AS $$
    SELECT 'table:' || concat_ws('.', nullif(object_names[1], 'public'), object_names[2])
    FROM pg_identify_object_as_address('pg_catalog.pg_class'::regclass, of, 0)
$$;

-- Whether the caller can select each of the table's rows, or give itself that right.
CREATE FUNCTION sees_every_row(of_kind text) RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN pg_has_role(caller(), current_user, 'MEMBER') OR EXISTS (
        SELECT FROM pg_class WHERE oid = (SELECT relation FROM adopted WHERE kind = of_kind)
        AND (pg_has_role(caller(), relowner, 'MEMBER')
             OR NOT relrowsecurity AND has_table_privilege(caller(), oid, 'SELECT')
                AND has_schema_privilege(caller(), relnamespace, 'USAGE')));
END $$;
