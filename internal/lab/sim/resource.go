package sim

import (
	"math"
	"slices"
	"time"
)

// A resource is shared equally among the jobs that are on it, as a fair scheduler
// shares cores among threads, and TCP a line among streams. No job gets more than one lane.
//
// All jobs advance at one rate, so one number, served, tracks them all: a job ends
// when served has grown by its work since it began.
type resource struct {
	clock *actor
	lanes int
	speed float64 // of one lane, in units of work a nanosecond; at 0 everything stands still
	// friction, from 0 to 1, is how far jobs share lanes while others are free. At 1 each picks its lane blindly.
	friction float64

	jobs    []job // by falling end, so that the next to end is the last
	served  float64
	settled time.Duration // when served and busy were last brought up to date
	busy    time.Duration // summed over the lanes
	lost    float64       // the part of busy that a speed below 1 wasted

	alarms []time.Duration // those that are set, falling
	ring   func()
}

type job struct {
	work float64 // what is left; on a resource, the value of served at which it ends
	pool *pool
	done func()
}

func newResource(clock *actor, lanes int, speed float64) *resource {
	r := &resource{clock: clock, lanes: lanes, speed: speed, settled: clock.now}
	r.ring = r.finishJobs
	return r
}

// rate is how fast each job advances.
func (r *resource) rate() float64 {
	return r.speed * float64(r.lanes) / r.crowd()
}

// crowd is how many jobs share all the lanes, as each of them feels it.
func (r *resource) crowd() float64 {
	return max(float64(len(r.jobs)), float64(r.lanes)+r.friction*float64(max(0, len(r.jobs)-1)))
}

func (r *resource) settle() {
	elapsed := r.clock.now - r.settled
	r.served += float64(elapsed) * r.rate()
	if r.speed > 0 {
		busy := float64(elapsed) * float64(len(r.jobs)*r.lanes) / r.crowd()
		r.busy, r.lost = r.busy+time.Duration(busy), r.lost+busy*(1-r.speed)
	}
	r.settled = r.clock.now
	if len(r.jobs) == 0 {
		r.served = 0 // which keeps it small, and so exact
	}
}

func (r *resource) add(j job) {
	r.settle()
	j.work += r.served
	at := len(r.jobs) // most jobs are short, so the search is too
	for at > 0 && r.jobs[at-1].work <= j.work {
		at--
	}
	r.jobs = slices.Insert(r.jobs, at, j)
	r.setAlarm()
}

// withdraw takes a tenant's jobs off the resource, each with the work that it has left.
func (r *resource) withdraw(t *tenant) (taken []job) {
	r.settle()
	r.jobs = slices.DeleteFunc(r.jobs, func(j job) bool {
		if j.pool.tenant == t {
			taken = append(taken, job{j.work - r.served, j.pool, j.done})
		}
		return j.pool.tenant == t
	})
	slices.Reverse(taken)
	r.setAlarm()
	return taken
}

func (r *resource) setSpeed(speed float64) {
	r.settle()
	r.speed = speed
	r.setAlarm()
}

// untilNext is the time until the next job ends, if nothing changes.
func (r *resource) untilNext() time.Duration {
	return time.Duration(math.Round((r.jobs[len(r.jobs)-1].work - r.served) / r.rate()))
}

// setAlarm makes sure of an alarm no later than the next job's end. One that is
// early does no harm, so none is ever cancelled.
func (r *resource) setAlarm() {
	if len(r.jobs) == 0 || r.speed == 0 {
		return
	}
	wait := max(0, r.untilNext())
	if n := len(r.alarms); n == 0 || r.clock.now+wait < r.alarms[n-1] {
		r.alarms = append(r.alarms, r.clock.now+wait)
		r.clock.after(wait, r.ring)
	}
}

// finishJobs counts its own alarm as set until the end, so that the jobs that
// follow on from those that are done cost one new alarm in all.
func (r *resource) finishJobs() {
	for r.settle(); len(r.jobs) > 0 && r.speed > 0 && r.untilNext() <= 0; {
		last := len(r.jobs) - 1
		j := r.jobs[last]
		r.jobs[last], r.jobs = job{}, r.jobs[:last]
		j.pool.release()
		j.done()
	}
	r.alarms = r.alarms[:len(r.alarms)-1]
	r.setAlarm()
}

// A tenant is a process as a scheduler sees it: all its jobs stop, or move, together.
type tenant struct {
	on     *resource // nil while it is frozen
	parked []job
}

// moveTo puts the tenant's jobs on another resource, or with nil freezes them.
func (t *tenant) moveTo(r *resource) {
	if r == t.on {
		return
	}
	jobs := t.parked
	if t.on != nil {
		jobs = t.on.withdraw(t)
	}
	t.on, t.parked = r, nil
	for _, j := range jobs {
		t.place(j)
	}
}

func (t *tenant) place(j job) {
	if t.on == nil {
		t.parked = append(t.parked, j)
	} else {
		t.on.add(j)
	}
}

// A pool is some of a tenant's threads. Jobs wait in order for a free one.
type pool struct {
	tenant  *tenant
	free    int
	waiting fifo[job]
}

// start calls done, as an event of its own, once a thread has had cost of CPU time.
func (p *pool) start(cost time.Duration, done func()) { p.run(float64(cost), done) }

func (p *pool) run(work float64, done func()) {
	if j := (job{work, p, done}); p.free > 0 {
		p.free--
		p.tenant.place(j)
	} else {
		p.waiting.push(j)
	}
}

func (p *pool) release() {
	if p.waiting.len() > 0 {
		p.tenant.place(p.waiting.pop())
	} else {
		p.free++
	}
}

// A fifo is a queue that reuses its memory.
type fifo[T any] struct {
	items []T
	head  int
}

func (q *fifo[T]) len() int { return len(q.items) - q.head }
func (q *fifo[T]) peek() *T { return &q.items[q.head] }

func (q *fifo[T]) push(v T) {
	if len(q.items) == cap(q.items) && 2*q.head >= len(q.items) {
		q.items, q.head = slices.Delete(q.items, 0, q.head), 0
	}
	q.items = append(q.items, v)
}

func (q *fifo[T]) pop() (v T) {
	v, q.items[q.head] = q.items[q.head], v
	if q.head++; q.head == len(q.items) {
		q.items, q.head = q.items[:0], 0
	}
	return v
}
