-- Ending an adoption, at `adopt --remove` or in a database that a restore has taken back to before it.
--
-- The bookmark `released KIND` has the version at which a table was last let go, and outlasts this schema. The kind's
-- revisions up to there belong to an adoption that has ended, so that version tells one adoption from the next.

-- Lets go of a table, and leaves its rows. Its revisions go afterwards, by `forget_page`.
CREATE FUNCTION let_go(of_kind text) RETURNS void LANGUAGE plpgsql WITH SETTINGS AS $$
DECLARE
    s record;
BEGIN
    PERFORM pg_advisory_xact_lock(21335, -20);
    PERFORM set_triggers(relation, kind, NULL) FROM adopted JOIN pg_class c ON c.oid = relation WHERE kind = of_kind;
    PERFORM tend_sequences(kind, parity) FROM adopted WHERE kind = of_kind;
    FOR s IN SELECT sequence FROM adopted JOIN sequences USING (relation) WHERE kind = of_kind AND increment = 2 LOOP
        EXECUTE format('ALTER SEQUENCE %s INCREMENT BY 1', s.sequence);
        PERFORM nextval(s.sequence);  -- The next number was the other site's, which may have used it.
    END LOOP;
    UPDATE adopted SET relation = NULL, enforced = false WHERE kind = of_kind;
    DELETE FROM befores WHERE kind = of_kind;
    INSERT INTO released VALUES (of_kind) ON CONFLICT (kind) DO NOTHING;
END $$;

-- Forgets the revisions up to a version, of one page of keys. Returns the last name, or null at the end.
CREATE FUNCTION forget_through(of_kind text, through bigint, after text, most integer) RETURNS text LANGUAGE plpgsql
WITH SETTINGS AS $$
DECLARE
    usual text[] := swap_settings('{{siteswitch.recording, on}}');
    keys bytea[] := ARRAY(
        SELECT key FROM heads WHERE starts_with(of_kind, 'table:') AND key > key_of(of_kind, after)
        AND key < convert_to(of_kind, 'UTF8') || '\x01'::bytea ORDER BY key LIMIT most);
BEGIN
    PERFORM lock_housekeeping();
    PERFORM lock_keys(keys);
    DELETE FROM stranded s WHERE key = ANY (keys) AND version + 0 <= through
    AND EXISTS (SELECT FROM endings e WHERE e.version = s.version OFFSET 0);
    DELETE FROM revisions WHERE key = ANY (keys) AND version + 0 <= through;
    DELETE FROM unplaced u USING heads h
    WHERE h.key = ANY (keys) AND h.version <= through AND (u.kind, u.name) = (of_kind, name_in(h.key));
    DELETE FROM heads WHERE key = ANY (keys) AND version <= through;
    UPDATE heads SET last_delete = 0 WHERE key = ANY (keys) AND last_delete BETWEEN 1 AND through;
    PERFORM swap_settings(usual);
    RETURN name_in(keys[cardinality(keys)]);
END $$;

-- As `forget_through`, for all that is left of a kind that has been let go.
CREATE FUNCTION forget_page(of_kind text, after text, most integer) RETURNS text LANGUAGE plpgsql WITH SETTINGS AS $$
DECLARE
    last text := forget_through(of_kind, 9223372036854775807, after, most);
BEGIN
    IF last IS NULL THEN
        DELETE FROM unplaced WHERE kind = of_kind;
        DELETE FROM bypasses WHERE kind = of_kind;
        DELETE FROM adopted WHERE kind = of_kind;
    END IF;
    RETURN last;
END $$;

-- Ends an adoption that this database still has, and that the other site ended at this version. With `replaced`, that
-- site holds all of a later one, so the rows that the harness kept here go too.
CREATE FUNCTION catch_up_release(of_kind text, released_at bigint, replaced boolean) RETURNS void LANGUAGE plpgsql
WITH SETTINGS AS $$
BEGIN
    PERFORM pg_advisory_xact_lock(21335, -20);
    INSERT INTO bookmarks AS b VALUES ('released ' || of_kind, released_at::text)
    ON CONFLICT (name) DO UPDATE SET value = excluded.value WHERE b.value::bigint < released_at;
    IF FOUND THEN
        PERFORM lock_table(relation, 'ACCESS EXCLUSIVE'), empty(relation) FROM changes
        WHERE kind = of_kind AND replaced AND present IS NOT NULL AND kind NOT IN (SELECT kind FROM unwatched);
        PERFORM let_go(of_kind);
        DELETE FROM adopted WHERE kind = of_kind;
    END IF;
END $$;

-- Takes a table that the other site has adopted, unless it has rows that the harness knows nothing of.
CREATE FUNCTION take_if_empty(of regclass, of_kind text, own_parity integer) RETURNS boolean LANGUAGE plpgsql
WITH SETTINGS AS $$
DECLARE
    filled boolean;
BEGIN
    PERFORM pg_advisory_xact_lock(21335, -20);
    IF relation_of(of_kind) IS NULL THEN
        PERFORM lock_table(of, 'SHARE ROW EXCLUSIVE');
        filled := holds_rows(of);
        PERFORM take(of, of_kind, true, false, own_parity) WHERE NOT filled;
    END IF;
    RETURN relation_of(of_kind) IS NOT DISTINCT FROM of;
END $$;
