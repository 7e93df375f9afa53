-- How a function that has the harness's rights checks who calls it.

-- The guard works in the application's session, as the application's user. It makes up proofs for each transaction, and
-- leaves their digests here on a connection of the harness's own. So nothing that can be read or dumped passes for the guard.
-- See adoption/connections/proofs.py.
CREATE UNLOGGED TABLE proofs (digest bytea PRIMARY KEY, life text NOT NULL, xid xid8 NOT NULL, used_for text);

-- Names the database and its server's run. Unlike `life()`, it cannot change while a transaction lasts.
CREATE FUNCTION server_life() RETURNS text LANGUAGE sql STABLE
RETURN extract(epoch FROM pg_postmaster_start_time()) || ' ' || (SELECT oid FROM pg_database WHERE datname = current_database());

CREATE FUNCTION challenge() RETURNS text LANGUAGE plpgsql SECURITY DEFINER WITH SETTINGS AS $$
BEGIN
    IF current_setting('client_min_messages') ~ '^(debug|log)' THEN  -- Such messages can quote a proof.
        SET LOCAL client_min_messages = notice;
    END IF;
    RETURN concat_ws(' ', pg_current_xact_id(), server_life());
END $$;

CREATE FUNCTION is_own_challenge(challenge text) RETURNS boolean LANGUAGE sql STABLE
RETURN challenge = concat_ws(' ', split_part(challenge, ' ', 1)::xid8, server_life());

-- False if the challenge is another server's.
CREATE FUNCTION expect_proofs(challenge text, digests bytea[]) RETURNS boolean LANGUAGE plpgsql WITH SETTINGS AS $$
DECLARE
    asking xid8 := split_part(challenge, ' ', 1);
BEGIN
    IF NOT is_own_challenge(challenge) THEN
        RETURN false;
    END IF;
    SET LOCAL synchronous_commit = off;  -- A proof need not outlast its transaction's server.
    IF random() < 0.02 THEN
        DELETE FROM proofs WHERE digest = ANY (ARRAY(
            SELECT digest FROM proofs WHERE life <> (SELECT server_life()) OR pg_visible_in_snapshot(xid, pg_current_snapshot())
            FOR UPDATE SKIP LOCKED));
    END IF;
    INSERT INTO proofs SELECT unnest(digests), server_life(), asking;
    RETURN true;
END $$;

-- A proof serves one purpose, in one transaction. Its first use settles what follows the purpose's first word.
CREATE FUNCTION expect_guard(purpose text, proof bigint) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    given bytea := sha256(convert_to(concat_ws(' ', pg_current_xact_id(), server_life(), split_part(purpose, ' ', 1), proof), 'UTF8'));
BEGIN
    IF current_setting('transaction_isolation') = 'read committed' THEN
        UPDATE proofs SET used_for = purpose WHERE digest = given AND coalesce(used_for, purpose) = purpose;
        IF FOUND THEN
            RETURN;
        END IF;
    ELSE
        BEGIN  -- Its snapshot is older than the proof, but a unique index sees every row. Such a transaction seals nothing.
            INSERT INTO proofs VALUES (given, server_life(), pg_current_xact_id());
        EXCEPTION WHEN unique_violation THEN
            RETURN;
        END;
    END IF;
    RAISE insufficient_privilege USING MESSAGE = 'siteswitch takes this call only from its guard';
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
          AND EXISTS (SELECT FROM adopted WHERE relation = c.oid OR kind = kind_by_name(c.oid) AND relname !~ '\.' AND relpersistence <> 't'))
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
