-- For the backend catalog.
SET NAMES utf8mb4;
DELIMITER ;;
-- A writer that no trigger covers needs INSERT on this table.
CREATE TABLE IF NOT EXISTS tailblame_changes (
  id BIGINT UNSIGNED AUTO_INCREMENT PRIMARY KEY,
  cache_key LONGBLOB NOT NULL
) ENGINE = InnoDB;;
CREATE TABLE IF NOT EXISTS tailblame_changes_batches (
  batch BIGINT PRIMARY KEY,
  previous BIGINT NOT NULL,
  key_count INT NOT NULL,
  cache_keys LONGBLOB NOT NULL
) ENGINE = InnoDB;;
CREATE TABLE IF NOT EXISTS tailblame_changes_head (
  sole TINYINT PRIMARY KEY,
  batch BIGINT NOT NULL,
  losses BIGINT NOT NULL
) ENGINE = InnoDB;;
INSERT IGNORE INTO tailblame_changes_head VALUES (1, 0, UNIX_TIMESTAMP());;
DROP PROCEDURE IF EXISTS tailblame_changes_seal;;
CREATE PROCEDURE tailblame_changes_seal() SQL SECURITY DEFINER
BEGIN
  DECLARE latest, next_batch BIGINT;
  DECLARE last_id BIGINT UNSIGNED DEFAULT 0;
  DECLARE taken, made INT DEFAULT 0;
  DECLARE ids LONGTEXT CHARACTER SET utf8mb4;
  DECLARE packed LONGBLOB;
  DECLARE EXIT HANDLER FOR SQLEXCEPTION BEGIN ROLLBACK; SET @tailblame_sealing = NULL; RESIGNAL; END;
  SET SESSION group_concat_max_len = 4194304, @tailblame_sealing = 1;
  SET TRANSACTION ISOLATION LEVEL READ COMMITTED;
  START TRANSACTION;
  SELECT batch INTO latest FROM tailblame_changes_head WHERE sole = 1 FOR UPDATE;
  REPEAT
    SELECT COUNT(*), MAX(id), JSON_ARRAYAGG(id),
        GROUP_CONCAT(CHAR(LENGTH(k) DIV 256, LENGTH(k) MOD 256), k SEPARATOR '')
      INTO taken, last_id, ids, packed
      FROM (SELECT id, LEFT(cache_key, 1025) AS k FROM tailblame_changes WHERE id >= last_id ORDER BY id LIMIT 2000) unsealed;
    IF taken > 0 THEN
      DELETE c FROM JSON_TABLE(ids, '$[*]' COLUMNS (id BIGINT UNSIGNED PATH '$')) sealed
        STRAIGHT_JOIN tailblame_changes c FORCE INDEX (PRIMARY) ON c.id = sealed.id;
      SET next_batch = GREATEST(latest + 2, TIMESTAMPDIFF(MICROSECOND, '1970-01-01', UTC_TIMESTAMP(6)) DIV 2 * 2);
      INSERT INTO tailblame_changes_batches VALUES (next_batch, latest, taken, packed);
      SET latest = next_batch, made = made + 1;
    END IF;
  UNTIL taken < 2000 OR made = 10 END REPEAT;
  IF made > 0 THEN
    UPDATE tailblame_changes_head SET batch = latest WHERE sole = 1;
    DELETE FROM tailblame_changes_batches WHERE batch < latest - 60000000 ORDER BY batch LIMIT 100;
  END IF;
  COMMIT;
  SET @tailblame_sealing = NULL;
  SELECT latest, taken = 2000;
END;;
DROP PROCEDURE IF EXISTS tailblame_changes_catalog;;
CREATE PROCEDURE tailblame_changes_catalog() SQL SECURITY DEFINER
BEGIN
  SELECT 'losses', '', losses FROM tailblame_changes_head;
  SET @tailblame_ids = REPLACE('SELECT ''id'', SUBSTRING_INDEX(SUBSTRING_INDEX(NAME, ''/'', -1), ''#'', 1), NAME, TABLE_ID, SPACE
    FROM information_schema.INNODB_SYS_TABLES
    WHERE REPLACE(SUBSTRING_INDEX(NAME, ''/'', 1), ''@002d'', ''-'') = DATABASE()
      AND SUBSTRING_INDEX(SUBSTRING_INDEX(NAME, ''/'', -1), ''#'', 1) IN (''tailblame_changes'', ''tailblame_changes_batches'', ''tailblame_changes_head'', ''p'')',
    '.INNODB_SYS_TABLES', IF(VERSION() LIKE '%MariaDB%', '.INNODB_SYS_TABLES', '.INNODB_TABLES'));
  PREPARE ids FROM @tailblame_ids;
  EXECUTE ids;
  DEALLOCATE PREPARE ids;
  SELECT 'trigger', 'tailblame_changes', TRIGGER_NAME, ACTION_TIMING, EVENT_MANIPULATION, ACTION_STATEMENT,
    CONCAT(CREATED)
  FROM information_schema.TRIGGERS WHERE EVENT_OBJECT_SCHEMA = DATABASE() AND EVENT_OBJECT_TABLE = 'tailblame_changes';
  SELECT 'trigger', 'p', TRIGGER_NAME, ACTION_TIMING, EVENT_MANIPULATION, ACTION_STATEMENT,
    CONCAT(CREATED)
  FROM information_schema.TRIGGERS WHERE EVENT_OBJECT_SCHEMA = DATABASE() AND EVENT_OBJECT_TABLE = 'p';
  SELECT 'table', 'p', CONCAT(CREATE_TIME)
  FROM information_schema.TABLES WHERE TABLE_SCHEMA = DATABASE() AND TABLE_NAME = 'p';
  SELECT 'column', 'p', LOWER(COLUMN_NAME), DATA_TYPE, COLLATION_NAME, GENERATION_EXPRESSION
  FROM information_schema.COLUMNS WHERE TABLE_SCHEMA = DATABASE() AND TABLE_NAME = 'p';
  SELECT 'cascade', 'p', CONSTRAINT_NAME, REFERENCED_TABLE_NAME, UNIQUE_CONSTRAINT_SCHEMA = DATABASE()
  FROM information_schema.REFERENTIAL_CONSTRAINTS WHERE CONSTRAINT_SCHEMA = DATABASE() AND TABLE_NAME = 'p'
    AND NOT (UPDATE_RULE IN ('RESTRICT', 'NO ACTION') AND DELETE_RULE IN ('RESTRICT', 'NO ACTION'));
  SELECT 'reference', 'p', CONSTRAINT_NAME, LOWER(COLUMN_NAME), LOWER(REFERENCED_COLUMN_NAME)
  FROM information_schema.KEY_COLUMN_USAGE WHERE TABLE_SCHEMA = DATABASE() AND TABLE_NAME = 'p'
    AND REFERENCED_COLUMN_NAME IS NOT NULL;
END;;
DROP TRIGGER IF EXISTS tailblame_changes_e06fc9fb_upd;;
CREATE TRIGGER tailblame_changes_e06fc9fb_upd AFTER UPDATE ON `tailblame_changes` FOR EACH ROW
BEGIN
  IF @tailblame_sealing IS NULL THEN UPDATE tailblame_changes_head SET losses = losses + 1 WHERE sole = 1; END IF;
END;;
DROP TRIGGER IF EXISTS tailblame_changes_e06fc9fb_del;;
CREATE TRIGGER tailblame_changes_e06fc9fb_del AFTER DELETE ON `tailblame_changes` FOR EACH ROW
BEGIN
  IF @tailblame_sealing IS NULL THEN UPDATE tailblame_changes_head SET losses = losses + 1 WHERE sole = 1; END IF;
END;;
DROP TRIGGER IF EXISTS tailblame_changes_dffe5c73_ins;;
CREATE TRIGGER tailblame_changes_dffe5c73_ins AFTER INSERT ON `p` FOR EACH ROW
BEGIN
  DECLARE named LONGBLOB;
  SET named = CONCAT(IF(CHARSET(NEW.`id`) = 'binary', CAST(NEW.`id` AS BINARY), CAST(CONVERT(NEW.`id` USING utf8mb4) AS BINARY)));
  IF named IS NOT NULL THEN INSERT INTO tailblame_changes (cache_key) VALUES (named); END IF;
END;;
DROP TRIGGER IF EXISTS tailblame_changes_dffe5c73_upd;;
CREATE TRIGGER tailblame_changes_dffe5c73_upd AFTER UPDATE ON `p` FOR EACH ROW
BEGIN
  DECLARE named LONGBLOB;
  SET named = CONCAT(IF(CHARSET(OLD.`id`) = 'binary', CAST(OLD.`id` AS BINARY), CAST(CONVERT(OLD.`id` USING utf8mb4) AS BINARY)));
  IF named IS NOT NULL THEN INSERT INTO tailblame_changes (cache_key) VALUES (named); END IF;
  SET named = NULLIF(CONCAT(IF(CHARSET(NEW.`id`) = 'binary', CAST(NEW.`id` AS BINARY), CAST(CONVERT(NEW.`id` USING utf8mb4) AS BINARY))), named);
  IF named IS NOT NULL THEN INSERT INTO tailblame_changes (cache_key) VALUES (named); END IF;
END;;
DROP TRIGGER IF EXISTS tailblame_changes_dffe5c73_del;;
CREATE TRIGGER tailblame_changes_dffe5c73_del AFTER DELETE ON `p` FOR EACH ROW
BEGIN
  DECLARE named LONGBLOB;
  SET named = CONCAT(IF(CHARSET(OLD.`id`) = 'binary', CAST(OLD.`id` AS BINARY), CAST(CONVERT(OLD.`id` USING utf8mb4) AS BINARY)));
  IF named IS NOT NULL THEN INSERT INTO tailblame_changes (cache_key) VALUES (named); END IF;
END;;
DELIMITER ;
-- MariaDB could otherwise make a missing account, with no password.
/*M! SET sql_mode = CONCAT(@@sql_mode, ',NO_AUTO_CREATE_USER') */;
-- If the account's host is not '%', change it here.
GRANT SELECT ON tailblame_changes_batches TO `follower`@'%';
GRANT EXECUTE ON PROCEDURE tailblame_changes_seal TO `follower`@'%';
GRANT EXECUTE ON PROCEDURE tailblame_changes_catalog TO `follower`@'%';
