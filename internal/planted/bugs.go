package planted

// Bugs are all that can be planted.
var Bugs = []Bug{
	{
		Name:  "early-ack",
		Story: "replicas acknowledge entries and votes before they are synced",
		edits: []edit{{
			file: "internal/replica/replica.go",
			old:  "r.env.Host.AfterSync(r, func() { r.dispatchAll(m.Responses) })",
			new:  "r.dispatchAll(m.Responses)",
		}},
	},
	{
		Name:  "unconfirmed-read",
		Story: "a leader answers reads without asking a majority whether it still leads",
		edits: []edit{{
			file: "internal/replica/serve.go",
			old:  "r.raft.ReadIndex(binary.BigEndian.AppendUint64(nil, t.readNumber))",
			new:  "t.confirm([]raft.ReadState{{RequestCtx: binary.BigEndian.AppendUint64(nil, t.readNumber)}})",
		}},
	},
	{
		Name:  "trusted-disk",
		Story: "a restarted replica votes at once, however old its disk is",
		edits: []edit{{
			file: "internal/replica/replica.go",
			old:  "inquiry = rejoin.Start(member.ID, env.Host.Random(), now)",
			new:  "inquiry = new(rejoin.Inquiry)",
		}},
	},
	{
		Name:  "forgotten-retry",
		Story: "retry records never reach the store, so a retry is applied again",
		edits: []edit{{
			file: "internal/store/apply.go",
			old:  "batch.Set(s.key, retry.Record, nil)",
			new:  "",
		}},
	},
}
