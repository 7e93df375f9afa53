-- See protocol/old_data.py.
INSERT INTO bookmarks VALUES
    ('unmarked through', greatest(0, (SELECT max(version) FROM revisions), (SELECT max(version) FROM stranded),
                                  (SELECT max(version) FROM marks))::text),
    ('generated values are uncompared', '')
ON CONFLICT (name) DO NOTHING;
