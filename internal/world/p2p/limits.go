package p2p

// The limits that shape a link's behaviour under load. The simulator keeps the same ones.
const (
	MaxHandshakes = maxHandshakes
	QueueBytes    = maxQueueBytes
	QueueMessages = maxQueueMessages
	WindowBytes   = 6 << 20 // the largest receive buffer that Linux gives a socket by default
	WriteBytes    = maxRunBytes
	WriteTimeout  = writeTimeout
	SpacingMargin = spacingMargin
)
