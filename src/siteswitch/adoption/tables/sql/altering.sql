-- What `ALTER TABLE` may do to an adopted table. No row trigger fires for it, so event triggers watch it.
--
-- It may change a column's type, but no value: values change only through the guard, and so reach the other site. Each
-- site can then run a migration at any time, whichever of the other's rows it has already.
--
-- A command's own expressions can run any code, and so change any setting. What the triggers saw as it began is therefore
-- kept in `pending`, in one row for each command that is under way.

-- The adopted tables' columns. Any change to a column gives its row in the catalog a new place.
-- That of a stored generated column ends in `s`.
CREATE FUNCTION watched_columns(OUT relation oid, OUT number integer, OUT name text, OUT type text, OUT place text)
RETURNS SETOF record LANGUAGE sql STABLE AS $$
    SELECT attrelid, attnum, attname, format_type(atttypid, -1), a.ctid::text || attgenerated::text
    FROM adopted JOIN pg_attribute a ON attrelid = adopted.relation WHERE attnum > 0 AND NOT attisdropped
$$;

CREATE FUNCTION columns_before(OUT relation oid, OUT number integer, OUT name text, OUT type text, OUT place text)
RETURNS SETOF record LANGUAGE sql STABLE AS $$
    SELECT * FROM jsonb_to_recordset(before_altering()->'columns') c (relation oid, number integer, name text, type text, place text)
$$;

-- Another transaction may have changed a table since the command began. This one has only if it holds the table as
-- `ALTER TABLE` does, and that has a column no older than the transaction.
CREATE FUNCTION has_reshaped(of oid) RETURNS boolean LANGUAGE sql AS $$
    SELECT EXISTS (SELECT FROM pg_attribute WHERE attrelid = of AND age(xmin) <= 0)
       AND EXISTS (SELECT FROM pg_locks WHERE (pid, relation, mode) = (pg_backend_pid(), of, 'AccessExclusiveLock'))
$$;

-- The setting only keeps this statement from being taken for the application's. Whoever sets it goes without the yielding.
CREATE FUNCTION alter_added_key(of regclass, change text) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    usual text[] := swap_settings('{{siteswitch.yielding, on}}');
BEGIN
    PERFORM alter_table(of, change);
    PERFORM swap_settings(usual);
END $$;

-- The key of `adopt --add-keys` gives way to one of the application's own. An event trigger is told nothing of a command
-- before it runs, so the query's text says which tables may get one. A wrong guess only has the index built again.
-- Returns the names of the keys that it has dropped, by table.
CREATE FUNCTION drop_added_keys() RETURNS jsonb LANGUAGE plpgsql AS $$
DECLARE
    yielding jsonb;
BEGIN
    SELECT jsonb_object_agg(c.oid, conname) INTO yielding
    FROM adopted JOIN pg_class c ON c.oid = relation JOIN pg_constraint ON conrelid = c.oid AND contype = 'p'
    JOIN pg_attribute ON attrelid = c.oid AND conkey = ARRAY[attnum]
    WHERE CASE WHEN attname = 'siteswitch_id' AND pg_has_role(caller(), relowner, 'MEMBER')
          THEN strpos(current_query(), attname) + strpos(lower(current_query()), lower(conname)) = 0 AND current_query() ~* format(
              'alter\s+table\s+(if\s+exists\s+)?(only\s+)?(\S+\.)?"?%s"?\s[^;]*primary\s+key', regexp_replace(relname, '\W', '.', 'g')) END;
    PERFORM alter_added_key(key::oid, format('DROP CONSTRAINT %I', value)) FROM jsonb_each_text(yielding);
    RETURN coalesce(yielding, '{}');
END $$;

-- After the command, for those that it has left with no key.
CREATE FUNCTION restore_added_keys(yielded jsonb) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    PERFORM alter_added_key(key::oid, format('ADD CONSTRAINT %I PRIMARY KEY (siteswitch_id)', value)) FROM jsonb_each_text(yielded)
    WHERE EXISTS (SELECT FROM pg_attribute WHERE (attrelid, attname, atttypid) = (key::oid, 'siteswitch_id', 'bigint'::regtype))
      AND NOT EXISTS (SELECT FROM pg_constraint WHERE conrelid = key::oid AND contype = 'p');
END $$;

CREATE FUNCTION watch_altering() RETURNS event_trigger LANGUAGE plpgsql SECURITY DEFINER WITH SETTINGS AS $$
DECLARE
    depth integer;
    is_silencing boolean;
    before jsonb;
    reshaped oid[];
    renamed oid[];
BEGIN
    IF TG_TAG = 'CREATE TABLE' THEN  -- keeping.sql sees to that.
        RETURN;
    END IF;
    SELECT count(*) FILTER (WHERE what = 'altering'), bool_or(what = 'fitting') AND NOT bool_or(what = 'confined')
    INTO depth, is_silencing FROM pending WHERE xid = pg_current_xact_id() AND what IN ('altering', 'fitting', 'confined');
    IF is_silencing THEN  -- The harness itself is disabling triggers.
        RETURN;
    ELSIF TG_EVENT = 'ddl_command_start' THEN
        before := jsonb_build_object('retyped', '[]'::jsonb, 'yielded', CASE
            WHEN TG_TAG = 'ALTER TABLE' AND current_setting('siteswitch.yielding', true) IS DISTINCT FROM 'on' THEN drop_added_keys()
            ELSE '{}' END);
        INSERT INTO pending VALUES ('altering', depth + 1, before || jsonb_build_object(
            'columns', ARRAY(SELECT c FROM watched_columns() c), 'members', ARRAY(SELECT m FROM watched_members() m)));
        RETURN;
    ELSIF depth = 0 THEN  -- The command began before these triggers were there, or in another transaction.
        RETURN;
    END IF;
    before := before_altering();
    IF TG_EVENT = 'table_rewrite' THEN
        UPDATE pending SET name = jsonb_insert(before, '{retyped,0}', to_jsonb(pg_event_trigger_table_rewrite_oid()))
        WHERE xid = pg_current_xact_id() AND what = 'altering' AND kind = depth::text
          AND pg_event_trigger_table_rewrite_reason() & 4 > 0;  -- For a column's type.
        RETURN;
    END IF;

    PERFORM expect_same_spellings();
    PERFORM expect_same_values(relation::oid) FROM jsonb_array_elements_text(before->'retyped') relation;
    -- An observed table has no heads to say whether a value has changed, so each such command may be one to be refused.
    PERFORM count_bypass(kind, 'ALTER TYPE') FROM adopted WHERE NOT enforced AND before->'retyped' @> to_jsonb(relation::oid);
    renamed := ARRAY(SELECT relation FROM (
        SELECT relation, number, name FROM columns_before() EXCEPT SELECT relation, number, name FROM watched_columns()) c);
    reshaped := renamed || ARRAY(SELECT relation FROM (SELECT * FROM watched_columns() EXCEPT SELECT * FROM columns_before()) c);
    reshaped := ARRAY(SELECT relation FROM (SELECT DISTINCT unnest(reshaped)) r (relation) WHERE has_reshaped(relation));
    IF current_setting('siteswitch.gateway', true) = 'off' THEN
        PERFORM note_drafted_columns(relation) FROM unnest(reshaped) relation;
    END IF;
    renamed := renamed || ARRAY(SELECT relation FROM unnest(reshaped) relation WHERE extend_lineage(relation));
    PERFORM follow_columns(relation, relation = ANY (renamed)) FROM unnest(reshaped) relation;
    DELETE FROM pending WHERE xid = pg_current_xact_id() AND what = 'altering' AND kind = depth::text;
    PERFORM restore_added_keys(before->'yielded');
END $$;

-- Whether a value's text from before a change of its type, and its text afterwards, say the same. Each must read as the
-- other, so that nothing was added or cut off. A `real` has more digits once it is wider, and only reads back.
CREATE FUNCTION is_same_value(before text, after text, old_type text, new_type text) RETURNS boolean LANGUAGE plpgsql AS $$
DECLARE
    same boolean;
BEGIN
    IF ARRAY[old_type, new_type] <@ '{smallint,integer,bigint,numeric}' THEN
        RETURN before::numeric = after::numeric;
    END IF;
    EXECUTE format('SELECT to_jsonb($1::%s) = to_jsonb($2::%s)', old_type, new_type) INTO same USING before, after;
    IF NOT same THEN
        EXECUTE format('SELECT to_jsonb($1::%1$s) = to_jsonb($2::%1$s) AND ($3 OR to_jsonb($1::%2$s) = to_jsonb($2::%2$s))',
                       old_type, new_type) INTO same USING before, after, old_type = 'real';
    END IF;
    RETURN same;
EXCEPTION WHEN data_exception OR integrity_constraint_violation THEN
    RETURN false;
END $$;

-- A type by which such values can be compared with none of the application's code. The name may be one that it made up.
CREATE FUNCTION plain_type(name text) RETURNS text LANGUAGE sql STABLE
RETURN coalesce(CASE WHEN NOT is_user_made(to_regtype(name)) THEN format_type(base_type(to_regtype(name)), -1) END, 'text');

-- The old rows are gone by now, but their heads have the values. A column that has been renamed since `adopt` has its
-- value there under a name that the table lacks, and one that has been added since has none.
-- A row that this transaction has changed is carried as it ends up, and one that is unplaced will get its head's values.
CREATE FUNCTION expect_same_values(of regclass) RETURNS void LANGUAGE plpgsql SET enable_seqscan = on AS $$
DECLARE
    a record;
    differs text;
    example text;
BEGIN
    SELECT * INTO a FROM adopted WHERE relation = of AND enforced;
    IF NOT FOUND THEN
        RETURN;
    ELSIF current_setting('transaction_isolation') <> 'read committed' THEN  -- An older snapshot would show older heads.
        RAISE insufficient_privilege USING
            MESSAGE = format('siteswitch refuses to change a column''s type in %s unless the transaction is READ COMMITTED', of);
    END IF;
    WITH c AS (
        SELECT c.number, c.name, plain_type(was.type) AS old_type, plain_type(c.type) AS new_type,
               was.place <> now.place AS altered
        FROM columns c JOIN columns_before() was USING (relation, number) JOIN watched_columns() now USING (relation, number)
        WHERE relation = of)
    SELECT string_agg(format($sql$
        CASE WHEN image->%1$L = coalesce(head->%1$L, 'null') THEN false ELSE NOT (
            SELECT bool_or(value IS NOT DISTINCT FROM image->>%1$L OR is_same_value(value, image->>%1$L, %2$L, %3$L) IS TRUE)
            FROM jsonb_each_text(head) WHERE key = %1$L OR NOT image ? key) END$sql$, name, old_type, new_type), ' OR ')
    INTO differs FROM c
    WHERE altered OR EXISTS (  -- Rows that have traded their keys differ only in their other columns.
        SELECT FROM c k JOIN pg_constraint ON k.number = ANY (conkey) WHERE conrelid = of AND contype = 'p' AND k.altered);
    EXECUTE format($sql$
        SELECT name FROM all_rows($3) r, LATERAL (SELECT head_image($1, name) OFFSET 0) h (head)
        WHERE CASE WHEN head IS NULL THEN $2 ELSE %s END
        EXCEPT SELECT name FROM pending WHERE xid = pg_current_xact_id() AND what = 'changed' AND kind = $1
        EXCEPT SELECT name FROM unplaced WHERE kind = $1
        LIMIT 1$sql$, coalesce(differs, 'false'))
    INTO example USING a.kind, a.copied, of;
    IF example IS NOT NULL THEN
        RAISE insufficient_privilege USING
            MESSAGE = format('siteswitch refuses this ALTER TABLE: it changes a value of %s, as in row %s', substr(a.kind, 7), example),
            HINT = 'Add a column, fill it through the guard, and drop the old one. If this statement changes no value, '
                   'an earlier one has: run `siteswitch adopt` between the two.';
    END IF;
END $$;

-- Rows that the other site wrote after its run of a migration must be right here as soon as this site's run commits.
-- Those that lacked a column get it now. And since a dropped or renamed column's name may pass to another, each row that
-- followed such a change is placed again once the table has the very columns that it was written with.
CREATE FUNCTION follow_columns(of regclass, renamed boolean) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    of_kind text := (SELECT kind FROM adopted WHERE relation = of AND enforced);
    known text[] := ARRAY(SELECT name FROM columns WHERE relation = of);
    due text[] := ARRAY(SELECT name FROM unplaced WHERE kind = of_kind AND state = 'partial');
    since bigint;
    below bigint;
    epochs int8multirange;
BEGIN
    -- A site that has become the writer since has written its own rows without the change.
    SELECT min((body->>'first')::bigint), CASE WHEN (SELECT writable FROM fence) AND count(*) > 0 THEN writers_epochs(max(version)) END
    INTO since, epochs FROM arrived_changes(9223372036854775807) WHERE renamed AND kind = of_kind;
    -- `adopt` takes in a change at once if it has left the columns' names as they were, unless it has traded them.
    IF renamed AND since IS NULL AND NOT has_traded(of) THEN
        SELECT 0, (verified->>'followed_below')::bigint INTO since, below FROM adopted, fence
        WHERE kind = of_kind AND (NOT writable OR verified->>'followed_below' IS NOT NULL);
    END IF;
    due := ARRAY(
        SELECT name FROM heads, name_in(key) name, LATERAL (SELECT head_image(of_kind, name) OFFSET 0) h (image)
        WHERE since IS NOT NULL AND key > key_of(of_kind, '') AND key < convert_to(of_kind, 'UTF8') || '\x01'::bytea
          AND version >= since AND (version < below AND epochs @> (version >> 43)) IS NOT FALSE
          AND image ?& known AND image - known = '{}'
        UNION SELECT unnest(due)
        EXCEPT SELECT name FROM pending WHERE xid = pg_current_xact_id() AND what = 'changed' AND kind = of_kind);
    IF due <> '{}' AND EXISTS (SELECT FROM pg_constraint WHERE conrelid = of AND contype = 'p') THEN
        PERFORM pg_advisory_xact_lock(21335, -20);
        PERFORM place(of_kind, due);
        PERFORM place_crowded();
    END IF;
END $$;

CREATE EVENT TRIGGER siteswitch_altering ON ddl_command_start
WHEN TAG IN ('ALTER TABLE', 'ALTER TYPE', 'CREATE TABLE') EXECUTE FUNCTION watch_altering();
CREATE EVENT TRIGGER siteswitch_rewriting ON table_rewrite EXECUTE FUNCTION watch_altering();
CREATE EVENT TRIGGER siteswitch_altered ON ddl_command_end
WHEN TAG IN ('ALTER TABLE', 'ALTER TYPE', 'CREATE TABLE') EXECUTE FUNCTION watch_altering();
ALTER EVENT TRIGGER siteswitch_altering ENABLE ALWAYS;
ALTER EVENT TRIGGER siteswitch_rewriting ENABLE ALWAYS;
ALTER EVENT TRIGGER siteswitch_altered ENABLE ALWAYS;
