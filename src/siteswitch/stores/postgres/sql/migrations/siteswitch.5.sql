CREATE TABLE store_states (
    store text PRIMARY KEY,
    incarnation bigint NOT NULL DEFAULT 0,
    owed bigint NOT NULL DEFAULT 0,
    life bigint
);
INSERT INTO store_states (store) VALUES ('rows'), ('content'), ('blobs');
