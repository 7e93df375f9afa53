-- Why no search path would be both safe and right for the code of table `t`, and the way out. Null if one is.
SELECT min(format('has the function %s, which may seek names in %I, where %s may put code or has some. Give the function a search '
                  'path of its own, with ALTER FUNCTION ... SET search_path, or leave that schema to the table''s owner.',
                  seeker, nspname, stranger))
FROM (SELECT THE SEEKER OFFSET 0) s (seeker), LATERAL (
    SELECT nspname, THE STRANGER FROM pg_namespace n WHERE seeker IS NOT NULL AND n.oid IN (SELECT unnest(THE SCHEMAS)) OFFSET 0
) open (nspname, stranger) WHERE stranger IS NOT NULL
