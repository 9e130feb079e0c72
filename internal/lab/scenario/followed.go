package scenario

// followedOneIn keeps the wallets' questions a small part of a relay's work, and leaves over 1% of the items in a run of thousands.
const followedOneIn = 64

// Followed reports whether a valid item's wallet waits to hear that the item is final. The seed draws those items.
func (p *Plan) Followed(item int32) bool {
	return p.Network.HasChain() && mix(mix(p.Seed)^streamFollowed<<48^uint64(item))%followedOneIn == 0
}
