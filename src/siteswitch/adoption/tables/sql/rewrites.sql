-- A change to a table's columns may move its values between them with no trigger firing, and up to release 0.5.0 it could
-- convert them. A database that gets the rows which were written afterwards, and then runs the change itself, would change
-- them again. So each such change leaves a note under ('siteswitch:change', KIND), whose `first` is the version from which
-- the table's rows have been through it.
--
-- Any change to what a table accepts leaves a note under ('siteswitch:rules', KIND), so that a restore cannot undo it unseen.

CREATE FUNCTION latest_version() RETURNS bigint LANGUAGE plpgsql WITH SETTINGS AS $$
BEGIN
    RETURN (SELECT coalesce(max(version), 0) FROM revisions);
END $$;

-- Stretches of epochs in which this site has been the writer. Every new scribe opens an epoch, so a later epoch is no sign
-- of another writer. The fence records each epoch as it opens, and the auditors each stretch, which a restore may have taken.
CREATE FUNCTION own_epochs() RETURNS SETOF int8range LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN QUERY SELECT int8range(epoch, epoch, '[]') FROM siteswitch.fence WHERE writable
    UNION ALL SELECT int8range(substr(name, 18)::bigint, value::bigint, '[]') FROM siteswitch.bookmarks
              WHERE starts_with(name, 'wrote from epoch ');
END $$;

-- The epochs of whichever site wrote this version.
CREATE FUNCTION writers_epochs(version bigint) RETURNS int8multirange LANGUAGE plpgsql STABLE AS $$
DECLARE
    own int8multirange := (SELECT coalesce(range_agg(stretch), '{}') FROM own_epochs() stretch);
BEGIN
    RETURN CASE WHEN own @> (version >> 43) THEN own ELSE '{(,)}' - own END;
END $$;

-- The notes that these tables' changes still lack. A change keeps its table locked until it commits, so each row from
-- before it has a revision by now. Several transactions may write the same note, and the lowest `first` counts.
-- Only a note that a transaction has `carried` is sure to be wherever its rows are. A column that is only added converts nothing.
-- Nor does an upgrade, which only asks for some tables to be compared again.
CREATE FUNCTION unnoted_changes(kinds text[], carried boolean, OUT kind text, OUT body jsonb) RETURNS SETOF record
LANGUAGE sql STABLE WITH SETTINGS AS $$
    SELECT kind, made || jsonb_build_object('first', latest_version() + 1, 'carried', carried,
                                            'rewritten', refiled OR flagged AND NOT verified @> '{"unwatched": true}')
                      || coalesce(noted_lineage(relation), '{}')
    FROM adopted, description(relation) present,
         jsonb_build_object('file', present->'storage'->'file', 'columns', present->'columns') made,
         LATERAL (SELECT verified->'storage'->'file' <> made->'file', verified @> '{"rewritten_columns": true}'
                  AND (verified @> '{"unwatched": true}' OR NOT verified ? 'as_it_stood')) r (refiled, flagged)
    WHERE kind = ANY (kinds) AND enforced
      AND is_rewritten(verified, present, 'columns')
      AND (refiled OR flagged OR verified->>'columns' NOT IN (
          SELECT md5(string_agg(attnum || ' ' || attname, ' ') OVER (ORDER BY attnum)) FROM pg_attribute
          WHERE attrelid = relation AND attnum > 0 AND NOT attisdropped))
      AND NOT EXISTS (
          SELECT FROM true_notes WHERE key = key_of('siteswitch:change', kind) AND NOT arrived AND body @> made
          AND version > coalesce((verified->>'at')::bigint, 0) AND (NOT carried OR body @> '{"carried": true}'))
$$;

-- Digests of the parts of a table's shape. Its `rules` are its policies, and each part that is no column.
CREATE FUNCTION digests(of regclass) RETURNS jsonb LANGUAGE plpgsql STABLE WITH SETTINGS AS $$
BEGIN
    RETURN (
        SELECT jsonb_build_object('columns', columns, 'rules', md5(rules::text || THE POLICIES::text))
        FROM pg_class t, LATERAL (
            SELECT array_agg(md5(piece)) FILTER (WHERE NOT is_rule) AS columns,
                   coalesce(array_agg(piece ORDER BY piece COLLATE "C") FILTER (WHERE is_rule), '{}') AS rules
            FROM unnest(THE SHAPE) piece, regexp_like(
                piece, '^(PRIMARY KEY|UNIQUE|FOREIGN KEY|CHECK|EXCLUDE|a unique index|(CONSTRAINT )?TRIGGER|RULE) ') is_rule) p
        WHERE t.oid = of);
END $$;

-- A missing column is left out: each statement that needs it fails, and no row is changed without it.
CREATE FUNCTION has_rules(of regclass, noted jsonb) RETURNS boolean LANGUAGE sql STABLE RETURN noted @> digests(of);

-- Each table's last such note since `adopt` compared it.
CREATE FUNCTION latest_rules(through bigint, OUT kind text, OUT version bigint, OUT body jsonb, OUT arrived boolean)
RETURNS SETOF record LANGUAGE plpgsql STABLE WITH SETTINGS AS $$
BEGIN
    RETURN QUERY SELECT DISTINCT ON (a.kind) a.kind, n.version, n.body, n.arrived
    FROM notes n JOIN adopted a ON a.kind = name_in(n.key)
    WHERE n.key > key_of('siteswitch:rules', '') AND n.key < 'siteswitch:rules\001'::bytea AND enforced AND n.version <= through
      AND CASE WHEN n.version > coalesce((verified->>'at')::bigint, 0) THEN NOT was_undone(n.version) END
    ORDER BY a.kind, n.version DESC;
END $$;

-- The notes of both sorts that these tables still lack.
CREATE FUNCTION missing_notes(kinds text[], carried boolean, OUT sort text, OUT kind text, OUT body jsonb) RETURNS SETOF record
LANGUAGE sql STABLE WITH SETTINGS AS $$
    SELECT 'siteswitch:change', * FROM unnoted_changes(kinds, carried)
    UNION ALL
    SELECT 'siteswitch:rules', kind, made || jsonb_build_object('carried', carried)
    FROM (SELECT kind, digests(relation) AS made FROM adopted, description(relation) present
          WHERE kind = ANY (kinds) AND enforced
            AND (verified->'shape' <> present->'shape' OR verified->'policies' <> present->'policies') OFFSET 0) c
    LEFT JOIN latest_rules(9223372036854775807) n USING (kind)
    WHERE made IS NOT NULL
      AND (NOT arrived AND n.body - 'carried' = made AND (NOT carried OR n.body @> '{"carried": true}')) IS NOT TRUE
$$;

-- The guard calls this in a transaction that writes to tables which have changed. True if its rows now carry more notes.
CREATE FUNCTION note_changes() RETURNS boolean LANGUAGE plpgsql SECURITY DEFINER WITH SETTINGS AS $$
BEGIN
    PERFORM carry_notes(jsonb_build_array(jsonb_build_object('kind', sort, 'name', kind, 'body', body)))
    FROM missing_notes(ARRAY(SELECT DISTINCT kind FROM changed() WHERE image IS NOT NULL), true);
    RETURN FOUND;
END $$;

-- Whether a row of this version may hold values that the table's rows have since been converted from.
CREATE FUNCTION was_rewritten_since(of_kind text, write bigint) RETURNS boolean LANGUAGE sql STABLE WITH SETTINGS AS $$
    SELECT EXISTS (
        SELECT FROM (SELECT body FROM true_notes WHERE key = key_of('siteswitch:change', of_kind) AND version > write
                     UNION ALL SELECT body FROM unnoted_changes(ARRAY[of_kind], false)) later
        WHERE body @> '{"rewritten": true}')
$$;

-- The changes that were noted elsewhere since this database's tables were compared, but for those that it had noted itself.
CREATE FUNCTION arrived_changes(through bigint, OUT kind text, OUT version bigint, OUT body jsonb) RETURNS SETOF record
LANGUAGE plpgsql STABLE WITH SETTINGS AS $$
BEGIN
    RETURN QUERY SELECT a.kind, n.version, n.body FROM notes n JOIN adopted a ON a.kind = name_in(n.key)
    WHERE n.key > key_of('siteswitch:change', '') AND n.key < 'siteswitch:change\001'::bytea AND arrived AND enforced
      AND n.version <= through
      AND CASE WHEN n.version > coalesce((verified->>'at')::bigint, 0) THEN NOT was_undone(n.version) AND NOT EXISTS (
          SELECT FROM notes own WHERE own.key = n.key AND NOT own.arrived AND own.version <= n.version
          AND (own.body->'file', own.body->'columns') = (n.body->'file', n.body->'columns')) END;
END $$;

-- Those that a restore has taken from this database, while the refill has brought back the rows that followed them.
-- Until `adopt`, nothing says whether such a table's values are converted once, twice or not at all.
-- A change of the rules alone has converted no row, and is forgotten only until the table has them again.
CREATE FUNCTION forgotten_changes(OUT kind text, OUT version bigint, OUT body jsonb) RETURNS SETOF record
LANGUAGE plpgsql STABLE WITH SETTINGS AS $$
DECLARE
    through bigint := (SELECT owed FROM store_states WHERE store = 'rows');
BEGIN
    RETURN QUERY WITH converting AS (SELECT * FROM arrived_changes(through))
    SELECT * FROM converting
    UNION ALL
    SELECT n.kind, n.version, '{"first": 9223372036854775807}' FROM latest_rules(through) n
    WHERE arrived AND n.kind NOT IN (SELECT c.kind FROM converting c) AND NOT has_rules(relation_of(n.kind), n.body);
END $$;

-- For the writer's auditors and `adopt`, since no transaction may follow a change. A run that makes up for a restore is no new one.
CREATE FUNCTION note_changes_at(kinds text[], at bigint) RETURNS void LANGUAGE sql WITH SETTINGS AS $$
    INSERT INTO notes SELECT key_of(sort, kind), at, body, false FROM missing_notes(kinds, false)
    WHERE kind NOT IN (SELECT f.kind FROM forgotten_changes() f) AND (SELECT rows FROM floors) > 0
    ON CONFLICT (key, version) DO NOTHING
$$;

-- No restore so far has taken a change from this table. Given what the database owed then, only if none has come since.
CREATE FUNCTION pass_restores(of_kind text, owed_then bigint) RETURNS void LANGUAGE sql WITH SETTINGS AS $$
    UPDATE adopted SET verified = verified || jsonb_build_object('at', greatest(owed, (verified->>'at')::bigint))
    FROM store_states WHERE store = 'rows' AND kind = of_kind AND owed = coalesce(owed_then, owed)
$$;

-- Those of the rows whose heads are in this range, and that hold another value than their heads in a column that both have.
CREATE FUNCTION converted(of_kind text, names text[], since bigint, below bigint) RETURNS text[] LANGUAGE sql
WITH SETTINGS AS $$
    SELECT ARRAY(
        SELECT name FROM unnest(names, images(relation_of(of_kind), names)) r (name, image), head_version(of_kind, name) head
        WHERE head >= since AND head < below
          AND EXISTS (SELECT FROM jsonb_each(head_image(of_kind, name)) WHERE image->key <> value))
$$;

-- The same, for the rows that the site which noted a change has written since it.
CREATE FUNCTION converted_since(of_kind text, names text[], since bigint, noted bigint) RETURNS text[] LANGUAGE sql
WITH SETTINGS AS $$
    SELECT ARRAY(SELECT name FROM unnest(converted(of_kind, names, since, 9223372036854775807)) name
                 WHERE (SELECT writers_epochs(noted)) @> (head_version(of_kind, name) >> 43))
$$;

-- How many rows this backend has lately changed outside the adopted tables, in the catalogs too. The count stands still
-- only within one transaction. Null if the server keeps none.
CREATE FUNCTION other_changes() RETURNS numeric LANGUAGE sql SECURITY DEFINER WITH SETTINGS AS $$
    SELECT expect_owner();
    SELECT sum(rows_changed(c.oid))
    FROM pg_class c WHERE relkind IN ('r', 'm') AND current_setting('track_counts')::boolean
      AND NOT (relnamespace = 'siteswitch_tables'::regnamespace OR c.oid IN (SELECT relation FROM adopted WHERE relation > 0 AND enforced))
$$;

-- The adopted tables that this transaction has used, by name or through a view, a function or a trigger. If the locks are
-- not `kept`, as in a migration that is not atomic, it may have used any.
CREATE FUNCTION used_tables(kept boolean) RETURNS SETOF text LANGUAGE sql SECURITY DEFINER WITH SETTINGS AS $$
    SELECT expect_owner();
    SELECT substr(kind, 7) FROM adopted WHERE enforced AND relation IS NOT NULL AND (NOT kept OR relation::oid = ANY (ARRAY(
        SELECT l.relation FROM pg_locks l WHERE pid = pg_backend_pid() AND locktype = 'relation')))
$$;

-- These tables' rows that this site may have written since a migration's first run: as the next writer, or after a
-- restore. Nothing says whether the code that wrote them came before the migration or after it.
CREATE FUNCTION written_since(tables text[], first_run bigint, next_epoch bigint) RETURNS SETOF text LANGUAGE plpgsql
SECURITY DEFINER WITH SETTINGS AS $$
DECLARE
    restored bigint := (SELECT owed FROM store_states WHERE store = 'rows' AND owed > first_run);
    migrated pg_catalog.int8multirange := writers_epochs(first_run);
BEGIN
    PERFORM expect_owner();
    RETURN QUERY SELECT CASE WHEN NOT sees_every_row('table:' || name) THEN 'some in ' || name ELSE
        format('%s in %s (such as %s)', count(*), name, array_to_string((array_agg(name_in(key)))[:5], ', ')) END
    FROM (SELECT DISTINCT unnest(tables)) used (name), heads
    WHERE NOT deleted AND (version >= restored OR version >= next_epoch AND NOT migrated @> (version >> 43))
      AND key > key_of('table:' || name, '') AND key < convert_to('table:' || name, 'UTF8') || '\x01'::bytea
    GROUP BY name ORDER BY name;
END $$;
