package outbox

import "time"

const (
	// One wake counts as mostLate at most, in a mean over about recentWakes. So no single stall, nor two or three, makes a relay robbed.
	mostLate, recentWakes = 50 * time.Millisecond, 32
	// robbedAt lies between what threads wait on machines that lose a fifth of their time, and a half.
	robbedAt = 5 * time.Millisecond
)

// wakes is how late the relay's own alarms have woken it. A machine that keeps losing its cores shows in those
// before any load does, and between one fold and the next. See journal/robbed-relays.md.
//
// Invariant: late wakes alone refuse no item, and take nothing from the mesh. They only have the relay believe a slow fold at once.
type wakes struct{ late time.Duration }

func (w wakes) robbed() bool { return w.late > robbedAt }

// NoteWake comes before the mesh takes a core.Wake.
func (o *Outbox) NoteWake() {
	if late := o.mesh.Steady() - o.mesh.AlarmAt(); late >= 0 {
		o.crowding.wakes.late += (min(late, mostLate) - o.crowding.wakes.late) / recentWakes
	}
}
