// Package quiet makes system calls that never block without telling Go's scheduler.
//
// Each ordinary call that an idle Go process makes wakes the runtime's monitor
// thread, which then polls every 20 µs until the process is idle again. A relay
// works in some forty short bursts a tick, and that polling was a sixth of its
// CPU time: see journal/relay-cost.md. Only Linux allows such calls, so elsewhere
// these are the ordinary ones.
//
// For the same reason it has an alarm, and a way to compute for long, that the scheduler
// doesn't hear of: see journal/what-a-wake-costs.md.
package quiet
