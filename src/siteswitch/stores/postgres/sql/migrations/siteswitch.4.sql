CREATE TABLE bookmarks (name text PRIMARY KEY, value text NOT NULL);
