/** MySQL and MariaDB as backends. See docs/mysql.md. */
@NullMarked
package io.tailblame.sources.mysql;

import org.jspecify.annotations.NullMarked;
