package mutants

// withoutEntryAssertion removes the evaluator's own check of an entry's size, so that a test has to find the harm.
var withoutEntryAssertion = edit{file: "internal/storage/eval/eval.go", old: "assertBounded(len(entry)-len(b), e.size)"}

// Bugs are all that can be planted.
var Bugs = []Bug{
	{
		Name:  "early-ack",
		Story: "replicas acknowledge entries and votes before they are synced",
		edits: []edit{{
			file: "internal/replication/replica/replica.go",
			old:  "r.env.Host.AfterSync(r, func() { r.dispatchAll(m.Responses) })",
			new:  "r.dispatchAll(m.Responses)",
		}},
	},
	{
		Name:  "silent-loss",
		Story: "a feed goes on after a failover without saying which delivered changes were dropped",
		Feeds: true,
		edits: []edit{{file: "internal/model/changefeed/read.go", old: "r.answer.dropped = new(r.after)"}},
	},
	{
		Name:  "skipped-log",
		Story: "after a split, a feed's consumer starts at the end of the new range's log",
		Feeds: true,
		edits: []edit{{file: "internal/model/changefeed/read.go", old: "r.moveTo(l.first, l.born)", new: "r.moveTo(l.next, l.newest)"}},
	},
	{
		Name:  "unconfirmed-read",
		Story: "a leader answers reads without asking a majority whether it still leads",
		edits: []edit{{
			file: "internal/replication/replica/serve.go",
			old:  "r.raft.ReadIndex(binary.BigEndian.AppendUint64(nil, t.readNumber))",
			new:  "t.confirm([]raft.ReadState{{RequestCtx: binary.BigEndian.AppendUint64(nil, t.readNumber)}})",
		}},
	},
	{
		Name:  "trusted-disk",
		Story: "a restarted replica votes at once, however old its disk is",
		edits: []edit{{
			file: "internal/replication/replica/replica.go",
			old:  "inquiry = rejoin.Start(member.ID, env.Host.Random(), now, env.Peers.Distance())",
			new:  "inquiry = new(rejoin.Inquiry)",
		}},
	},
	{
		Name:  "forgotten-retry",
		Story: "retry records never reach the store, so a retry is applied again",
		edits: []edit{{
			file: "internal/storage/store/buffer.go",
			old:  "b.retries.add(item{e.Retries[i].Position, number, offsets[i] | uint32(codec.Flag(e.Retries[i].Lasting, itemLasting))})\n\t\tb.byID.add(hash)",
			new:  "_, _ = offsets, hash",
		}},
	},
	{
		Name:  "silent-salvage",
		Story: "a shard reopens by itself while its old cell is away",
		Carts: true,
		edits: []edit{{
			file: "internal/multicell/shardkeeper/reopen.go",
			old:  "case failure.Code == actor.CodeUnreachable:",
			new:  "case failed:\nreturn fleet.ShardSalvagePage{}, nil\ncase false:",
		}},
	},
	{
		Name:  "swept-live-key",
		Story: "an expiry that was removed shows through while a buffer is flushed, and the sweep deletes the key unread",
		Store: true,
		edits: []edit{{
			file: "internal/storage/store/overlay.go",
			old:  "if b == nil {",
			new:  "if b == nil || !latest.affects(sec) {",
		}, {
			file: "internal/storage/eval/sweep.go",
			old:  "row, found, err := e.view.row(entry.Position, entry.Key)",
			new:  "row, found, err := entry.Row, true, error(nil)",
		}},
	},
	{
		Name:  "stale-prefetch",
		Story: "a prefetch caches what it read, though a flush has changed those rows since",
		Store: true,
		edits: []edit{{
			file: "internal/storage/store/prefetch.go",
			old:  "i < len(misses) && s.commits == commits; i++",
			new:  "i < len(misses); i++",
		}},
	},
	{
		Name:  "gap-in-filter",
		Story: "keys that are committed during a flush are forgotten with those that it flushed, so the Bloom filters hide them",
		Store: true,
		edits: []edit{{
			file: "internal/storage/store/tablefilter/set.go",
			old:  "u.room = 0",
			new:  "_ = u",
		}},
	},
	{
		Name:  "id-not-in-filter",
		Story: "the Bloom filters lack the request IDs that are in the memtable, so their retries run again",
		Store: true,
		edits: []edit{{
			file: "internal/storage/store/filter.go",
			old:  "filterPriority(key, key) > 0",
			new:  "filterPriority(key, key) == 1",
		}},
	},
	{
		Name:  "stale-absence",
		Story: "a key that reading ahead found absent still counts as absent after a spill has stored it",
		Store: true,
		edits: []edit{{file: "internal/storage/store/misses.go", old: "name[1], count})", new: "name[1]})"}},
	},
	{
		Name:  "lasting-id-not-sought",
		Story: "a lookup leaves out the slots that keep callers' own IDs for hours, so their late retries run again",
		Store: true,
		edits: []edit{{
			file: "internal/storage/store/retries/find.go",
			old:  "eval.AllSlots {\n\t\tif l.Settled[slot]",
			new:  "eval.Slots {\n\t\tif l.Settled[slot]",
		}},
	},
	{
		Name:  "unsynced-retry-file",
		Story: "Pebble names retry records in a file that has not been synced, so a power cut leaves the store corrupt",
		edits: []edit{{file: "internal/storage/store/retryfile/retryfile.go", old: ", durable.SyncDir(f.fs, f.dir)); err != nil", new: "); err != nil"}},
	},
	{
		Name:  "retry-file-deleted-early",
		Story: "a retry file is deleted before the deletion of its keys is durable, and a crash brings those back",
		Store: true,
		edits: []edit{{file: "internal/storage/store/retries/files.go", old: "if len(unused) > 0 {", new: "if false {"}},
	},
	{
		Name:  "uncounted-expire",
		Story: "the value that an Expire writes again is not counted in a request's size, so an entry passes a frame",
		Large: true,
		edits: []edit{{
			file: "internal/storage/eval/transact.go",
			old:  "stored.written += changeSize(change.Key, change.Row.Value)",
			new:  "stored.written += changeSize(op.Key, op.Value)",
		}, withoutEntryAssertion},
	},
	{
		Name:  "uncounted-kept-rows",
		Story: "the rows that are kept for a backup do not count toward a request's size, so an entry passes a frame",
		Large: true,
		edits: []edit{{
			file: "internal/storage/eval/transact.go",
			old:  "stored.kept += changeSize(op.Key, found.Value)",
			new:  "",
		}, withoutEntryAssertion},
	},
	{
		Name:  "unstreamable-entry",
		Story: "an entry may be so large that it fits in a frame to a peer, but not in a command to the standby",
		Large: true,
		Fleet: true,
		edits: []edit{{
			file: "internal/model/kv/command.go",
			old:  "MaxWriteSize = 2*MaxCommandSize + 64<<10",
			new:  "MaxWriteSize = 7<<20 + 64<<10",
		}},
	},
	{
		Name:  "own-clock",
		Story: "a leader dates entries by its machine's wall clock, and not by the cell time",
		edits: []edit{{
			file: "internal/replication/multiraft/clock.go",
			old:  "Wall: n.clock.Now(reading),",
			new:  "Wall: reading.Wall,",
		}},
	},
	{
		Name:  "own-clock-at-start",
		Story: "a node that starts keeps its own clock's time, whatever its peers say",
		edits: []edit{{
			file: "internal/replication/celltime/celltime.go",
			old:  "origin = origins.middle()",
			new:  "_ = origins",
		}, {
			file: "internal/replication/celltime/measure.go",
			old:  "case !l.origins.contains(c.currentOrigin()) || c.trust.held != 0:",
			new:  "case false:",
		}},
	},
	{
		Name:  "client-clock",
		Story: "a client whose clock is ahead makes the request IDs of other clients too old",
		edits: []edit{{
			file: "internal/storage/eval/window.go",
			old:  "return newestToDrop <= now.Add(-window) ||",
			new:  "return newestToDrop >= 0 ||",
		}},
	},
	{
		Name:  "own-clock-for-jobs",
		Story: "schedulers and loans go by their machine's wall clock, and not by the cell time",
		Jobs:  true,
		edits: []edit{{
			file: "internal/server/node/loop.go",
			old:  "Wall: l.cellTime.Now(reading),",
			new:  "Wall: reading.Wall,",
		}, {
			file: "internal/lab/sim/actorloop.go",
			old:  "Wall: p.cellTime.Now(reading),",
			new:  "Wall: reading.Wall,",
		}},
	},
	{
		Name:  "zero-lag",
		Story: "a standby that has applied all it received reports no lag, even on a dead link",
		Fleet: true,
		edits: []edit{{
			file: "internal/multicell/stream/receiver.go",
			old:  "return t.AgeOf(r.fresh.at)",
			new:  "return time.Microsecond",
		}, {
			file: "internal/multicell/stream/vouched.go",
			old:  "return t.AgeOf(min(r.fresh.at, m.served.at))",
			new:  "return time.Microsecond",
		}},
	},
	{
		Name:  "no-fence",
		Story: "a home serves without a lease, so it goes on after it has been replaced",
		Fleet: true,
		edits: []edit{{
			file: "internal/replication/replica/answer.go",
			old:  "return req.lease.Epoch == 0 ||",
			new:  "return true ||",
		}},
	},
	{
		Name:  "unfenced-node",
		Story: "a fenced standby still renews the leases that single nodes ask for, so they outlast a failover",
		Fleet: true,
		edits: []edit{{
			file: "internal/multicell/spanmanager/lease.go",
			old:  "grants := e.grant(t, req.Cell, req.CellID, req.TrustEpoch)",
			new: `grants := e.grant(t, req.Cell, req.CellID, req.TrustEpoch)
				for _, s := range e.spans {
					if s.Home.Cell == req.Cell && s.Phase == fleet.Fenced {
						grants = append(grants, fleet.Grant{Span: s.ID, Epoch: s.Epoch, Revision: s.Revision})
					}
				}`,
		}},
	},
	{
		Name:  "range-watermarks",
		Story: "a standby applies each range as far as it has come, and not to a common watermark",
		Fleet: true,
		edits: []edit{{
			file: "internal/multicell/stream/segment.go",
			old:  "len(f.waiting) > 0 && f.waiting[0].at <= through; f.waiting",
			new:  "len(f.waiting) > 0; f.waiting",
		}, {
			file: "internal/multicell/stream/member.go",
			old:  "return len(f.waiting) > 0 && f.waiting[0].at <= through",
			new:  "return len(f.waiting) > 0",
		}},
	},
	{
		Name:      "stale-page",
		Story:     "a page of a backfill overwrites the rows that the stream has changed since it was read",
		Backfills: true,
		edits:     []edit{{file: "internal/storage/eval/backfill.go", old: "return k.changed[keyOfChange(&c)] != 0", new: "return false"}},
	},
	{
		Name:  "skipped-by-watch",
		Story: "a range that a watch hands back is taken to have closed as far as the ranges that stay",
		Fleet: true,
		edits: []edit{{file: "internal/multicell/stream/watch.go", old: "w.returns++", new: "w.returns++\nf.closed = max(f.closed, returned.Time)"}},
	},
	{
		Name:  "unrecovered-partition",
		Story: "a new receiver does not apply what its predecessor's workers had stored of the last segment",
		Fleet: true,
		edits: []edit{{file: "internal/multicell/stream/partitioncommit.go", old: "r.apply(t, shipments)", new: "_ = shipments"}},
	},
	{
		Name:     "one-witness",
		Story:    "a cold cell takes the word of any one other cell, which may be as out of date as its own disks",
		Restores: true,
		edits: []edit{{
			file: "internal/multicell/spanmanager/warmth.go",
			old:  "len(e.missingWitnesses()) == 0",
			new:  "len(e.warmth.witnesses) > 0",
		}},
	},
	{
		Name:     "unheard-failed-cell",
		Story:    "a cold directory does not wait for a failed cell, which may have come back since its disks were copied",
		Restores: true,
		edits: []edit{{
			file: "internal/multicell/directory/warmth.go",
			old:  "!l.Excused[c.Name]",
			new:  "c.Duty != fleet.Failed",
		}},
	},
	{
		Name:  "early-grant",
		Story: "a scheduler grants a silent node's task again before its lease has run out",
		Jobs:  true,
		edits: []edit{{
			file: "internal/jobs/scheduler/engine/node.go",
			old:  "b.now >= l.renewed+job.LeaseWait",
			new:  "b.now >= l.renewed+job.LeaseTerm/4",
		}},
	},
	{
		Name:  "no-task-fence",
		Story: "a range runs a task's write without asking whether its lease is still the newest",
		Jobs:  true,
		edits: []edit{{
			file: "internal/replication/replica/serve.go",
			old:  "if req.Fence != nil {",
			new:  "if false {",
		}},
	},
	{
		Name:  "two-pools",
		Story: "a lent node starts its new pool's tasks while the old pool's still have their grace",
		Jobs:  true,
		edits: []edit{{
			file: "internal/jobs/scheduler/engine/place.go",
			old:  "return clearing",
			new:  "return accepted",
		}, {
			file: "internal/jobs/scheduler/engine/checkin.go",
			old:  "l.early() || ",
			new:  "",
		}},
	},
}
