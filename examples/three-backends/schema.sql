CREATE TABLE products (id bigint PRIMARY KEY, details text NOT NULL);

-- All that the cache needs, besides wal_level = logical.
CREATE PUBLICATION tailblame FOR TABLE products;
CREATE ROLE cache LOGIN REPLICATION;
GRANT SELECT ON products TO cache;
