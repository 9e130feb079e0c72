package main

const (
	roster = "./internal/format/... ./internal/finality/follower"
	links  = "./internal/world/p2p"

	builder  = "./internal/machine/builder ./internal/mempool/mesh"
	follower = "./internal/finality/follower"
	ledger   = "./internal/format/chain"
)

var mutants = []mutant{
	{"quorum-1", "format/roster/request.go", "byBuilders = builders >= quorum", "byBuilders = builders >= quorum-1", roster},
	{"signer-twice", "format/roster/request.go", "case !concerned || seen[hash]:", "case !concerned:", roster},
	{"retired-signer", "format/roster/request.go", "if r.Latest(n).MemberKey == hash {", "if r.Latest(n).MemberKey == hash || !r.g.IsRelay(n) {", roster},
	{"since-unsigned", "format/roster/request.go", "q.signed()", "append(q.Network[:], changesOf(q.Changes)...)", roster},
	{"foreign-shard-notice", "format/chain/notice.go", "err == nil && n.Settlement.shard != shard", "false", roster},

	{"no-binding", "world/p2p/hello.go", "slices.Concat(exported, h.encode())", "slices.Concat(h.encode())", links},
	{"any-answerer", "world/p2p/handshake.go", "if c.peer != to {", "if false {", links},
	{"classical-kex", "world/p2p/handshake.go", "{tls.X25519MLKEM768}", "{tls.X25519MLKEM768, tls.X25519}", links},
	{"relay-gets-services", "world/p2p/service.go", "if h.cfg.Genesis.IsRelay(peer) {", "if false {", links},
	{"removed-keeps-calls", "world/p2p/members.go", "if !h.seated(c) {", "if false {", links},

	{"foreign-shard-offer", "mempool/fetch/view.go", "case change.Shard != s.seat.Shard:", "case change.Shard >= f.g.ShardCount():", builder},
	{"patch-unpaced", "machine/builder/exchange.go", " && x.mesh.Steady() >= to.nextProof+x.pause(p)", "", builder},
	{"column-unpaced", "machine/builder/exchange.go", " || x.mesh.Steady() < to.nextProof", "", builder},
	{"patch-unbounded", "machine/builder/exchange.go", "x.patching >= x.patchTime()", "false", builder},

	{"cut-never-comes", "mempool/export/cut.go", ", c.last)", ", time.Hour)", "./internal/mempool/export"},
	{"late-feed-always-awaited", "mempool/export/cut.go", " && x.cut.miss(feed, x.owner.Steady(), 0)", "", "./internal/mempool/export"},
	{"late-places-unbounded", "mempool/export/tree.go", "x.ready() + latePlaces", "x.ready() + 100*latePlaces", "./internal/mempool/export"},
	{"phase-moves-unbounded", "mempool/outbox/align.go", " && spend(0)", "", "./internal/mempool/outbox"},
	{"landing-unheeded", "mempool/outbox/align.go", "s.usual+(way-s.usual)/4, max(way, s.slow-tick.Of(easing))", "s.usual+way-way, s.slow", "./internal/mempool/outbox"},
	{"rider-not-carried", "mempool/export/ride.go", " && !slices.ContainsFunc(p.segments, lacks)", "", "./internal/mempool/export"},
	{"ride-never-ends", "mempool/export/ride.go", "p.ride.Until <= now", "p.ride.Until <= now-now", "./internal/mempool/export"},
	{"recap-takes-rival", "mempool/fold/cover.go", "live != nil && live.Digest() == s.Digest()", "live != nil", "./internal/mempool/fold"},
	{"loan-in-overload", "mempool/credit/loan.go", "if b.terms.overloaded() {", "if false {", "./internal/mempool/credit"},
	{"loan-unasked", "mempool/ingress/borrow.go", "min(loan.Lent, loan.Asked, b.asked)", "loan.Lent", "./internal/machine/relay"},
	{"inrush-unbounded", "mempool/credit/defer.go", " && l.rushIn(a, weight)", "", "./internal/mempool/credit"},
	{"expired-charged", "mempool/mesh/shards.go", "m.clock.Trusted() && s.Expiry() <= m.Time()", "false", "./internal/lab/siege"},
	{"never-outwaited", "mempool/mesh/ready.go", "m.behindSince >= outwaitedAfter", "m.behindSince >= 100*outwaitedAfter", builder},
	{"future-export", "mempool/mesh/imports.go", " && a.Cutoff <= m.Time().Add(m.cadence.Length())", "", builder},
	{"rash-proposer", "machine/builder/caution.go", ", unavailable: unavailable,", ",", builder},
	{"one-witness", "finality/witness/witness.go", "\treturn t.quorumOfBuilders()", "\treturn 1", "./internal/finality/witness"},
	{"uninvited-witness", "finality/follower/witness.go", ".uninvited = !chosen", ".uninvited = false", follower},

	{"gap-forgotten", "format/chain/ledger.go", "l.blanks.choose(head, l.Blank(), Loss{}, claimed.Barred)", "Loss{}", ledger},
	{"any-loss-conceded", "format/chain/gap.go", "by.bound(had) == claimed", "by.bound(had) == claimed || claimed != Loss{}", ledger},
	{"loss-denied", "format/chain/census.go", " && (height != 0 || expiry > v.head.Lost.Until)", "", ledger},
	{"served-unwitnessed", "node/builder.go", "case err != nil || height <= witnessed:", "case err != nil || height <= max(witnessed, history.Tip):", "-run Witness|Saved ./internal/node"},

	{
		"answer-before-sync", "node/relay.go",
		"r.disk.Append(e, func(err error) { r.post(core.Logged{Seq: e.Seq, Err: withoutPath(r.noteWrite(err))}) })",
		"r.disk.Append(e, func(err error) { _ = r.noteWrite(err) }); go r.post(core.Logged{Seq: e.Seq})",
		"-run Sync ./internal/node",
	},
	{"no-dir-sync", "world/store/journal.go", "if err := j.dir.sync(); err != nil {", "if err := error(nil); err != nil {", "./internal/world/store"},
	{"log-not-read-again", "world/engine/comet/wal.go", "return l.partial && ", "return false && ", "-run IsReadLater ./internal/world/engine/comet"},
	{"vote-for-void", "world/engine/validator/validator.go", "DraftWith(claimed, v.Roster.Current(),", "DraftWith(claimed, nil,", "-run Votes ./internal/world/engine/..."},
}
