-- The search path under which a table's code runs. Whoever can put an object on it could have that run as the table's owner.
-- So it has only schemas in which no `stranger.sql` may create, or has code, for as long as the transaction lasts.
-- Code that might have needed one of the others is not run at all.

CREATE FUNCTION schema_lock(schema oid) RETURNS integer LANGUAGE sql IMMUTABLE RETURN hashtext('schema ' || schema::text);

-- For the event trigger. A command that may let another role into a schema waits for those who have it on their paths, and is
-- refused if an adopted table could not do without it.
CREATE FUNCTION expect_no_exposure(tag text) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    opened oid[] := ARRAY(SELECT oid FROM pg_namespace WHERE age(xmin) <= 0 AND (tag = 'ALTER SCHEMA' OR EXISTS (
        SELECT FROM aclexplode(nspacl) WHERE privilege_type = 'CREATE' AND grantee <> nspowner)));
    reason text;
BEGIN
    PERFORM pg_advisory_xact_lock(21336, schema_lock(schema)) FROM unnest(opened) schema;
    IF opened <> '{}' AND has_event_triggers() THEN
        SELECT min(t.oid::regclass || ' ' || THE EXPOSURE) INTO reason FROM pg_trigger JOIN pg_class t ON t.oid = tgrelid
        WHERE CASE WHEN tgname = 'siteswitch_insert' THEN t.oid IN (SELECT relation FROM adopted WHERE enforced) AND opened && THE SCHEMAS END;
    END IF;
    IF reason IS NOT NULL THEN
        RAISE insufficient_privilege USING MESSAGE = format('siteswitch refuses this %s, after which %s', tag, reason);
    END IF;
END $$;

-- A schema that has changed since the snapshot is left out too. With `triggers_too`, any table's may fire.
CREATE FUNCTION search_path_of(of regclass, triggers_too boolean DEFAULT false) RETURNS text LANGUAGE plpgsql AS $$
DECLARE
    likely oid[] := (SELECT THE SCHEMAS FROM pg_class t WHERE t.oid = of);
    closed oid[];
    seeking text;
BEGIN
    PERFORM pg_advisory_xact_lock_shared(21336, schema_lock(schema)) FROM unnest(likely) schema;
    closed := ARRAY(
        SELECT n.oid FROM pg_class t, pg_namespace n
        WHERE t.oid = of AND n.oid = ANY (likely) AND NOT was_replaced(n.xmax) AND THE STRANGER IS NULL
        ORDER BY array_position(likely, n.oid));
    IF closed <> likely THEN
        SELECT coalesce(THE SEEKER, (
            SELECT min(tgfoid::regprocedure::text) FROM pg_trigger JOIN pg_proc p ON p.oid = tgfoid
            WHERE triggers_too AND tgrelid IN (SELECT relation FROM adopted) AND p.proconfig::text ~ 'search_path=' IS NOT TRUE
              AND prolang NOT IN (SELECT oid FROM pg_language WHERE lanname IN ('c', 'internal'))))
        INTO seeking FROM pg_class t WHERE t.oid = of;
    END IF;
    IF seeking IS NOT NULL THEN
        RAISE insufficient_privilege USING MESSAGE = format(
            'siteswitch does not run %s for %s, since another role may put code in %s, or could. Give the function a search path '
            'of its own, with ALTER FUNCTION ... SET search_path', seeking, of,
            (SELECT min(schema::regnamespace::text) FROM unnest(likely) schema WHERE schema <> ALL (closed)));
    END IF;
    RETURN array_to_string(closed::regnamespace[]::text[] || 'pg_temp'::text, ', ');
END $$;

-- A session's temporary schema comes first for any function whose own path does not name it, and a function that the session has
-- compiled keeps the types that it found there. So a table's code is not run as its owner beside another role's temporary type,
-- or a temporary relation that has a cast or another's name.
CREATE FUNCTION expect_no_temporary_stranger(of regclass, owner regrole) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    stranger regtype;
BEGIN
    IF pg_my_temp_schema() = 0 THEN
        RETURN;
    END IF;
    SELECT y.oid INTO stranger
    FROM pg_depend, LATERAL (SELECT * FROM pg_type WHERE oid = CASE classid
        WHEN 'pg_type'::regclass THEN objid WHEN 'pg_class'::regclass THEN (SELECT reltype FROM pg_class WHERE oid = objid) END OFFSET 0) y
    WHERE (refclassid, refobjid) = ('pg_namespace'::regclass, pg_my_temp_schema()) AND NOT pg_has_role(typowner, owner::oid, 'MEMBER') AND (
        classid = 'pg_type'::regclass
        OR EXISTS (SELECT FROM pg_type WHERE typname = y.typname AND NOT pg_is_other_temp_schema(typnamespace) AND oid <> y.oid OFFSET 0)
        OR EXISTS (SELECT FROM pg_depend c WHERE (c.refclassid, c.classid) = ('pg_type'::regclass, 'pg_cast'::regclass)
                   AND c.refobjid IN (y.oid, y.typarray) OFFSET 0))
    LIMIT 1;
    IF FOUND AND (
        EXISTS (SELECT FROM pg_depend part JOIN pg_depend used USING (classid, objid)
                WHERE (part.refclassid, part.refobjid) = ('pg_class'::regclass, of) AND classid <> 'pg_trigger'::regclass
                  AND used.refclassid IN ('pg_proc'::regclass, 'pg_operator'::regclass, 'pg_type'::regclass))
        OR EXISTS (SELECT FROM pg_attribute JOIN pg_type y ON y.oid = atttypid WHERE attrelid = of AND y.oid >= 16384 AND typtype <> 'e'))
    THEN
        RAISE insufficient_privilege USING
            MESSAGE = format('siteswitch does not run the functions of %s as its owner while this session has the temporary %s', of, stranger),
            HINT = 'Drop it before the commit. A temporary table or view only needs a name that no other has.';
    END IF;
END $$;
