package main

const (
	roster = "./internal/format/... ./internal/protocol/follower"
	links  = "./internal/world/p2p"
	mesh   = "./internal/protocol/..."
)

var mutants = []mutant{
	{"quorum-1", "format/roster/request.go", "byBuilders = builders >= quorum", "byBuilders = builders >= quorum-1", roster},
	{"signer-twice", "format/roster/request.go", "case !concerned || seen[hash]:", "case !concerned:", roster},
	{"retired-signer", "format/roster/request.go", "if r.Latest(n).Holds(term) {", "if r.Latest(n).Holds(term) || !r.g.IsRelay(n) {", roster},
	{"since-unsigned", "format/roster/request.go", "q.signed()", "append(q.Network[:], changesOf(q.Changes)...)", roster},
	{"foreign-shard-notice", "format/chain/notice.go", "err == nil && n.Settlement.shard != shard", "false", roster},

	{"no-binding", "world/p2p/hello.go", "slices.Concat(exported, h.encode())", "slices.Concat(h.encode())", links},
	{"any-answerer", "world/p2p/handshake.go", "if c.peer != to {", "if false {", links},
	{"classical-kex", "world/p2p/handshake.go", "{tls.X25519MLKEM768}", "{tls.X25519MLKEM768, tls.X25519}", links},
	{"relay-gets-services", "world/p2p/service.go", "if h.cfg.Genesis.IsRelay(peer) {", "if false {", links},
	{"removed-keeps-calls", "world/p2p/members.go", "if !h.seated(c) {", "if false {", links},

	{"foreign-shard-offer", "protocol/fetch/view.go", "case change.Shard != s.seat.Shard:", "case change.Shard >= f.g.ShardCount():", mesh},
	{"patch-unpaced", "protocol/builder/exchange.go", " && b.mesh.Steady() >= to.nextProof", "", mesh},
	{"column-unpaced", "protocol/builder/exchange.go", " || b.mesh.Steady() < to.nextProof", "", mesh},
	{"patch-unbounded", "protocol/builder/exchange.go", "b.patching >= b.patchTime()", "false", mesh},

	{
		"answer-before-sync", "node/relay.go",
		"r.disk.Append(e, func(err error) { r.post(core.Logged{Seq: e.Seq, Err: r.noteWrite(err)}) })",
		"r.disk.Append(e, func(err error) { _ = r.noteWrite(err) }); go r.post(core.Logged{Seq: e.Seq})",
		"-run Sync ./internal/node",
	},
	{"no-dir-sync", "world/store/journal.go", "if err := j.dir.sync(); err != nil {", "if err := error(nil); err != nil {", "./internal/world/store"},
	{"vote-for-void", "world/engine/validator/roster.go", "if r.Void(s) {", "if false && r.Void(s) {", "-run Votes ./internal/world/engine/..."},
}
