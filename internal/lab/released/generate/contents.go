package main

import (
	"encoding/json"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/cellstone/cellstone/client"
	"github.com/cellstone/cellstone/internal/lab/released"
)

// This file has the ordinary contents of a fleet, and their checks.

const (
	tags    = 8 // Enough to reach each cell.
	decades = "219000h"
)

// fill writes keys of every sort to a table. Each round has keys of its own, and changes some of the first round's.
func (r *recorder) fill(table string, round int) {
	binary := filepath.Join(r.work, "binary")
	check(os.WriteFile(binary, []byte{0, 0xff, 0xce, '\n', byte(round)}, 0o600))
	for tag := range tags {
		prefix := fmt.Sprintf("--table %s {t%d}", table, tag)
		r.do("put %s:text-%d größe-%[2]d", prefix, round)
		r.do("put %s:binary-%d --value-file %s", prefix, round, binary)
		r.do("put %s:ttl-%d lasts --ttl %s", prefix, round, decades)
		r.do("put %s:replaced round-%d", prefix, round)
		r.do("put %s:deleted-%d gone", prefix, round)
		r.do("add %s:stock --by=%d", prefix, 10*round)
		r.do("delete %s:deleted-%d", prefix, round-1)
	}
	r.do("put --table %s {t0}:large-%d %s", table, round, strings.Repeat("0123456789", 300)) // For a blob file.
}

// turnLogsOver writes more than the cells' logs hold. That moves all earlier writes to the stores' files, and has the logs
// reuse their segments.
func (r *recorder) turnLogsOver(cells ...string) {
	filler := filepath.Join(r.work, "filler")
	check(os.WriteFile(filler, make([]byte, 64<<10), 0o600))
	for _, cell := range cells {
		key := r.keyIn(cell, "default", "filler")
		for range 48 {
			r.do("put %s --value-file %s", key, filler)
		}
		r.do("delete %s", key)
	}
}

// recordKeys adds checks that the tables have exactly their present keys, with the given fields.
func (r *recorder) recordKeys(fields string, tables ...string) {
	for _, table := range tables {
		for tag := range tags {
			args := fmt.Sprintf("scan {t%d} --table %s", tag, table)
			var items []object
			for _, item := range r.do("%s", args).list("items") {
				items = append(items, item.only(fields))
			}
			if len(items) == 0 {
				log.Panicf("%s lists nothing", args)
			}
			r.expect(now("keys", 0, object{"items": items}, strings.Fields(args)))
		}
	}
}

const (
	backedUpFields = "key value value_base64 expires"
	keyFields      = backedUpFields + " version"
)

// saveBackup makes a fixture of a backup.
func (r *recorder) saveBackup(tables ...string) {
	b, dir := *r, filepath.Join(r.work, "backup")
	b.fixture = released.Fixture{Made: time.Now().UTC()}
	b.do("backup create %s", dir)
	b.recordKeys(backedUpFields, tables...)
	check(b.fixture.Save(filepath.Join(r.out, "backup"), dir))
}

// addExpiring writes a key that lasts for some hours.
func (r *recorder) addExpiring() {
	r.do("put expiring soon --ttl 6h")
	r.record("a key with a ttl", "found value version expires", "get expiring")
	r.fixture.Expired = append(r.fixture.Expired, eventually("a key whose ttl has passed", 1, object{"found": false}, command("get expiring")))
}

// addRequestIDs makes writes whose repeats must get their first answers. Another write follows each, so a repeat that
// was applied would get another answer.
func (r *recorder) addRequestIDs(name string) {
	ids := must(client.New(client.Config{Addrs: []string{"127.46.0.1:4600"}})) // It is never connected.
	defer ids.Close()
	for i, id := range []string{name + "-order", ids.NewRequestID()} {
		key := fmt.Sprintf("{%s%d}sold", name, i)
		r.record("a repeated request", "applied value version", "add %s --by=3 --request-id %s", key, id)
		r.do("add %s --by=1", key)
		r.record("a key after a repeated request", "value version", "get %s", key)
	}
	if r.commit != firstRelease {
		r.addAnswers(name+"-own", name+"-failed", name+"-large")
		r.addAnswers(name+"-dated", ids.NewRequestID(), ids.NewRequestID())
	}
}

// addAnswers leaves the retry records of a failed condition and of a transaction, each of which holds a large value. The
// value is then deleted, so the condition would hold if it were evaluated again.
func (r *recorder) addAnswers(tag, failedID, largeID string) {
	key := fmt.Sprintf("{%s}large", tag)
	r.do("put %s %s", key, strings.Repeat("0123456789", 500))
	failed := now("a repeated request whose condition failed", 1, nil, command("put %s small --if-absent --request-id %s", key, failedID))
	large := now("a repeated request with a large answer", 0, nil, command("txn - --request-id %s", largeID))
	large.Stdin = fmt.Sprintf(`{"ops": [{"op": "get", "key": %q}, {"op": "add", "key": "{%s}count", "by": 1}]}`, key, tag)
	for _, c := range []released.Check{failed, large} {
		answer := must(r.RunWithInput(background, c.Stdin, c.Args...))
		if answer.Exit != c.Exit {
			log.Panicf("%s: exit %d, %s", c.What, answer.Exit, answer.JSON)
		}
		c.Want = must(json.Marshal(parse(answer.JSON).only("applied version value results")))
		r.expect(c)
	}
	r.do("delete %s", key)
	r.expect(now("a key after a repeated condition", 1, object{"found": false}, command("get %s", key)))
	r.record("a key after a repeated transaction", "value version", "get {%s}count", tag)
}

func (r *recorder) addTokens() {
	reader := r.do("token create reader --role read:default").text("token")
	shop := r.do("token create shop --role write:default --ttl 2000h").text("token")
	revoked := r.do("token create revoked --role admin").text("token")
	r.do("token revoke revoked")
	r.do("put token-key kept")
	r.record("the list of tokens", "tokens", "token list")
	r.record("a token that may read", "value", "get token-key --token %s", reader)
	r.record("a token that may write", "applied", "put token-write again --token %s", shop)
	for what, args := range map[string][]string{
		"a token that may not write": command("put token-key changed --token %s", reader),
		"a revoked token":            command("get token-key --token %s", revoked),
	} {
		answer := must(r.Run(background, args...))
		if answer.Exit == 0 {
			log.Panicf("%s was accepted", what)
		}
		code := object(parse(answer.JSON)["error"].(map[string]any)).only("code")
		r.expect(now(what, answer.Exit, object{"error": code}, args))
	}
}

const jobFields = "name kind pool state count spec version submitter submitted"

// addJobs leaves a job in each state.
func (r *recorder) addJobs() {
	r.do("job run --name succeeded --count 2 --wait -- echo hello")
	r.do("job run --name failed --retries 0 -- false")
	r.do("job run --name stopped --service -- sleep 1000000")
	r.do("job run --name service --service --count 2 --env COLOR=blue --port web -- sleep 1000000")
	r.do("job run --name queued --count 1 --pool checkout --cpu 3.5 --service -- sleep 1000000")
	r.do("job scale queued 40") // More than there is room for.
	r.do("job stop stopped")
	r.await(eventually("", 0, object{"state": "failed"}, command("job status failed")))
	r.do("job wait service")

	r.record("a job that has succeeded, and must not run again", jobFields+" counts tasks ended", "job status succeeded")
	r.expect(eventually("its output", 0, r.do("job logs succeeded").only("lines"), command("job logs succeeded")))
	r.record("a job that has failed", jobFields+" counts tasks ended", "job status failed")
	r.record("a job that was stopped", jobFields, "job status stopped")
	r.record("a job with queued tasks", "count spec version submitted", "job status queued")
	service := r.do("job status service").only(jobFields + " counts")
	r.expect(eventually("a service", 0, service, command("job status service")))
}

// everyField has no tasks, so nothing is fetched. A later version may refuse its odd mode in a new job, but must still
// read it in a stored one.
const everyField = `
name: every-field
kind: service
count: 0
command: ./shop --quiet
env: {EMPTY: "", COLOR: blue}
files:
  - {source: "http://127.46.0.1:4600/shop", sha256: 9f86d081884c7d659a2feaa0c55ad015a3bf4f1b2b0b822cd15d6c15b0f00a08, mode: "0457", to: bin/}
cpu: 0.5
memory: 20000000
tables: {read: [default], write: []}
priority: 0
pool: checkout
region: east
spread: [domains, cells]
ports: [http, admin]
health: {http: /health, port: admin}
update: {parallel: 2, settle: 1500ms}
grace: 0s
`

func (r *recorder) addJobSpecs() {
	file := filepath.Join(r.work, "job.yaml")
	spec := everyField
	if r.commit != firstRelease {
		spec = strings.Replace(spec, "0457", "0754", 1)
	}
	check(os.WriteFile(file, []byte(spec), 0o600))
	r.do("job run %s", file)
	r.record("a job with every field", jobFields+" tables", "job status every-field")
	const submit = "job run --name repeated --service --count 0 --cpu 0.1 --memory 64MiB --port web -- sleep 1000000"
	r.do(submit)
	r.record("a job that is submitted again is not updated", "change", submit)
}

func (r *recorder) addLoans() {
	const fields = "name id state from to grace_ms began ends nodes lent"
	r.do("loan create past --nodes 1 --for 1h --grace 1s --wait")
	r.do("loan return past --wait")
	r.record("a loan that was returned", fields, "loan status past")
	r.do("loan create festival --nodes 1 --for 100h --grace 1s --wait")
	r.expect(eventually("an open loan", 0, r.do("loan status festival").only(fields), command("loan status festival")))
}

// keyIn returns a key that has its home in a cell.
func (r *recorder) keyIn(cell, table, name string) string {
	for i := 0; ; i++ {
		if key := fmt.Sprintf("%s-%d", name, i); r.do("locate %s --table %s", key, table)["home"] == cell {
			return key
		}
	}
}

// recordSalvage adds a check that a cell's salvage stays as it is. It must list the given keys.
func (r *recorder) recordSalvage(what, cell string, keys ...string) {
	writes := r.record(what, "writes partial uncertain", "cell salvage %s", cell).list("writes")
	for _, key := range keys {
		if !slices.ContainsFunc(writes, func(w object) bool { return w["key"] == key }) {
			log.Panicf("the salvage of %s lacks %s: %v", cell, key, writes)
		}
	}
}
