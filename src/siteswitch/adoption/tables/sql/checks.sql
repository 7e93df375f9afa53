-- A check holds when its row is written, and PostgreSQL never asks again. The other site asks later, when time has passed or
-- a row that the check reads has changed. That must not keep out a row which the writer has committed.

-- The checks, of the table and of its domains, that a committed row may fail: those that depend on more than the row, and
-- those that are NOT VALID. From PostgreSQL 18 on a NOT NULL can be that too. `sort` says which of the two are wanted.
CREATE FUNCTION unsteady_checks(of regclass, sort "char") RETURNS TABLE (name name, owner regrole, dropping text, adding text)
LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN QUERY
    SELECT conname, o.owner::regrole, format('ALTER %s DROP CONSTRAINT %I', object, conname),
           format('ALTER %s ADD CONSTRAINT %I %s%s; COMMENT ON CONSTRAINT %2$I ON %5$s IS %L',
                  object, conname, pg_get_constraintdef(c.oid), CASE WHEN convalidated THEN ' NOT VALID' END,
                  regexp_replace(object, '^TABLE ', ''), obj_description(c.oid, 'pg_constraint'))
    FROM (SELECT 'TABLE ' || of, relowner, oid, 0::oid FROM pg_class WHERE oid = of
          UNION SELECT 'DOMAIN ' || part::regtype, typowner, 0, part
          FROM pg_attribute, types_in(atttypid) part JOIN pg_type ON oid = part WHERE attrelid = of AND typtype = 'd'
         ) o (object, owner, relation, domain)
    JOIN pg_constraint c ON (conrelid, contypid) = (relation, domain)
    WHERE contype = sort AND is_enforced(c) AND (NOT convalidated OR depends_on_settings(conbin)) AND pg_has_role(o.owner, 'USAGE');
END $$;

-- Such a check that fails is set aside while the rows are put. It is back before any other transaction can look, as
-- NOT VALID, and binds later writes as before.
CREATE FUNCTION put_committed_rows(of regclass, names text[], images jsonb[], settings jsonb[]) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
    failed text;
    owners regrole[];
    drops text[];
    additions text[];
BEGIN
    PERFORM put_computed_rows(of, names, images, settings);
EXCEPTION
    WHEN lock_not_available OR transaction_rollback OR insufficient_resources OR operator_intervention THEN
        RAISE;
    WHEN OTHERS THEN
        GET STACKED DIAGNOSTICS failed := CONSTRAINT_NAME;  -- An error in a check's function names none.
        SELECT array_agg(owner), array_agg(dropping), array_agg(adding) INTO owners, drops, additions
        FROM unsteady_checks(of, CASE SQLSTATE WHEN '23502' THEN 'n' ELSE 'c' END::"char") WHERE failed IN ('', name);
        BEGIN
            PERFORM alter_as(owner, statement) FROM unnest(owners, drops) s (owner, statement);
        EXCEPTION WHEN lock_not_available THEN
            owners := NULL;  -- A long reader keeps these rows waiting, and must not hold up replication.
        END;
        IF owners IS NULL THEN
            RAISE;
        END IF;
        PERFORM put_committed_rows(of, names, images, settings);
        PERFORM alter_as(owner, statement) FROM unnest(owners, additions) s (owner, statement);
END $$;
