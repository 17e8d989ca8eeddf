CREATE TABLE products (id text PRIMARY KEY, name text NOT NULL);
CREATE TABLE prices (id text PRIMARY KEY, cents integer NOT NULL);
CREATE TABLE related (id text PRIMARY KEY, ids text NOT NULL);

INSERT INTO products VALUES ('1', 'Trowel'), ('2', 'Twine'), ('3', 'Gloves');
INSERT INTO prices VALUES ('1', 2400), ('2', 900), ('3', 1500);
INSERT INTO related VALUES ('1', '2,3'), ('2', '1');

CREATE ROLE shop LOGIN;
GRANT SELECT, UPDATE ON prices TO shop;

-- All that the cache needs, besides wal_level = logical.
CREATE PUBLICATION tailblame FOR TABLE products, prices, related;
CREATE ROLE cache LOGIN REPLICATION;
GRANT SELECT ON products, prices, related TO cache;
