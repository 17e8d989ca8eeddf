CREATE TABLE products (id text PRIMARY KEY, name text NOT NULL, related text[] NOT NULL);
INSERT INTO products VALUES ('1', 'Trowel', '{2,3}'), ('2', 'Twine', '{1}'), ('3', 'Gloves', '{}');

CREATE ROLE shop LOGIN;
GRANT SELECT, UPDATE ON products TO shop;

-- All that the cache needs, besides wal_level = logical.
CREATE PUBLICATION tailblame FOR TABLE products;
CREATE ROLE cache LOGIN REPLICATION;
GRANT SELECT ON products TO cache;
