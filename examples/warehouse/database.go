package main

import (
	"encoding/hex"
	"fmt"
	"os/exec"
	"path/filepath"
	"strings"

	"github.com/cellstone/cellstone/client"
)

// A database is the path of an SQLite file. Keys and values go to it in hexadecimal, so none can be taken for SQL.
type database string

// A deleted key keeps its row, because a failover may drop the delete.
const schema = `
	CREATE TABLE IF NOT EXISTS rows (key TEXT PRIMARY KEY, value TEXT, deleted BOOLEAN, position TEXT, epoch INTEGER, version INTEGER);
	CREATE TABLE IF NOT EXISTS feed (cursor TEXT);`

func openDatabase(path string) (database, error) {
	path, err := filepath.Abs(path)
	if err == nil {
		_, err = database(path).run(schema)
	}
	return database(path), err
}

// run runs some statements in one transaction, and returns the words that they print.
func (db database) run(statements string) ([]string, error) {
	cmd := exec.Command("sqlite3", "-bail", "-batch", "-list", "-noheader", "-cmd", ".timeout 60000", string(db))
	cmd.Stdin = strings.NewReader("BEGIN IMMEDIATE;" + statements + "COMMIT;")
	out, err := cmd.CombinedOutput()
	if err != nil {
		return nil, fmt.Errorf("sqlite3: %w: %s", err, out)
	}
	return strings.Fields(string(out)), nil
}

func (db database) cursor() (client.FeedCursor, error) {
	words, err := db.run("SELECT cursor FROM feed;")
	return client.FeedCursor(strings.Join(words, "")), err
}

func (db database) empty() error {
	_, err := db.run("DELETE FROM rows; DELETE FROM feed;")
	return err
}

func (db database) store(changes []client.Change, cursor client.FeedCursor) error {
	var sql strings.Builder
	for _, c := range changes {
		fmt.Fprintf(&sql, "REPLACE INTO rows VALUES (CAST(x'%x' AS TEXT), CAST(x'%x' AS TEXT), %t, '%v', %d, %d);\n",
			c.Key, c.Value, c.Deleted, c.Position, c.Epoch, c.Version)
	}
	fmt.Fprintf(&sql, "DELETE FROM feed; INSERT INTO feed VALUES (CAST(x'%x' AS TEXT));", cursor)
	_, err := db.run(sql.String())
	return err
}

// keysCoveredBy is client.DroppedChanges.Covers in SQL.
func (db database) keysCoveredBy(d client.DroppedChanges) ([]string, error) {
	keys, err := db.run(fmt.Sprintf("SELECT hex(key) FROM rows WHERE position BETWEEN '%v' AND '%v' AND (epoch, version) > (%d, %d);",
		d.First, d.Last, d.AfterEpoch, d.AfterVersion))
	for i := 0; i < len(keys) && err == nil; i++ {
		var key []byte
		key, err = hex.DecodeString(keys[i])
		keys[i] = string(key)
	}
	return keys, err
}
