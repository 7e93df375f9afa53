-- The schemas in which the functions of table `t` may seek the application's own unqualified names. Its sessions' path is not
-- known here, so these are all of the table's owner's, after the likeliest ones. Anyone may yet make one that does not exist.
ARRAY(
    SELECT found.oid FROM regexp_matches(concat_ws(', ',
        (SELECT replace(substr(setting, 13), '"$user"', t.relowner::regrole::text)
         FROM pg_db_role_setting, unnest(setconfig) setting
         WHERE setrole IN (0, t.relowner) AND starts_with(setting, 'search_path=')
           AND setdatabase IN (0, (SELECT oid FROM pg_database WHERE datname = current_database()))
         ORDER BY setrole DESC, setdatabase DESC LIMIT 1),
        t.relnamespace::regnamespace, 'public',
        (SELECT string_agg(quote_ident(nspname), ', ' ORDER BY nspname) FROM pg_namespace
         WHERE nspowner = t.relowner AND nspname !~ '^(pg_|information_schema$|siteswitch($|_))')
    ), '(?:"[^"]*"|[^,"])+', 'g') WITH ORDINALITY p (part, place), LATERAL (SELECT to_regnamespace(part[1])::oid) found (oid)
    WHERE found.oid IS NOT NULL AND found.oid::regnamespace::text !~ '^pg_(toast_)?temp' GROUP BY found.oid ORDER BY min(place))
