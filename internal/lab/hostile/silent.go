package hostile

import (
	"github.com/tidewater-chain/tidewater/internal/format/wire"
)

var silentAttacks = []*attack{
	{name: "mute", deaf: true, rewrite: ignoreAll},
	{name: "beats-only", deaf: true, rewrite: ignoreAll, eachTick: beat},
}

func ignoreAll(*traitor, *link, wire.Message) wire.Message { return nil }

func beat(t *traitor, l *link) { t.send(l, plainBeat(t.now.Wall)) }
