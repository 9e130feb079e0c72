package p2p

// The limits that shape a link's behaviour under load. The simulator keeps the same ones.
const (
	QueueBytes    = maxQueueBytes
	QueueMessages = maxQueueMessages
	WindowBytes   = windowBytes
	WriteBytes    = muxFrameBytes
	SpacingMargin = spacingMargin
)
