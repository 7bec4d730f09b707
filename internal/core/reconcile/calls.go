package reconcile

import (
	"errors"
	"slices"
	"time"
)

// CallID tells a reconciler's calls apart. It is never zero.
type CallID uint64

// Call is the part of an effect that wants an answer, which is a T. The driver must give one unless the call is
// cancelled, and within Limit unless that is zero. Any further answer is ignored.
type Call[T any] struct {
	ID    CallID
	Limit time.Duration
}

// Answer makes the event that ends the call. An error that is a time-out must have a method `Timeout() bool`, and
// one over a certificate must be a BadCertificate.
func (c Call[T]) Answer(value T, err error) Event { return answer{c.ID, value, err} }

type answer struct {
	to    CallID
	value any
	err   error
}

// BadCertificate is the failure of a call in which either side refused the other's certificate.
type BadCertificate struct{ Cause error }

func (e BadCertificate) Error() string { return e.Cause.Error() }

func (e BadCertificate) Unwrap() error { return e.Cause }

func timedOut(err error) bool {
	var failure interface{ Timeout() bool }
	return errors.As(err, &failure) && failure.Timeout()
}

// task is a group of calls and timers that can be abandoned together.
type task struct{ open int }

func (t *task) pending() bool { return t.open > 0 }

// wait is a call that has yet to be answered, or else a timer.
type wait struct {
	task *task
	call CallID
	due  time.Time
	then func(answer)
}

// agenda has all that a reconciler waits for, each with what it does next.
type agenda struct {
	now     time.Time
	effects []Effect
	waits   []wait
	calls   CallID
}

func (a *agenda) emit(e Effect) { a.effects = append(a.effects, e) }

func (a *agenda) add(w wait) {
	w.task.open++
	a.waits = append(a.waits, w)
}

// call returns a new one, for the caller to emit in an effect.
func call[T any](r *Reconciler, t *task, limit time.Duration, then func(T, error)) Call[T] {
	r.calls++
	r.add(wait{task: t, call: r.calls, then: func(a answer) { then(a.value.(T), a.err) }})
	return Call[T]{r.calls, limit}
}

func (a *agenda) after(t *task, d time.Duration, then func()) {
	a.add(wait{task: t, due: a.now.Add(d), then: func(answer) { then() }})
}

// abandon stops the tasks' timers and cancels their calls. Nothing that they would have led to is done.
func (a *agenda) abandon(tasks ...*task) {
	if slices.ContainsFunc(tasks, (*task).pending) {
		a.abandonIf(func(w wait) bool { return slices.Contains(tasks, w.task) })
	}
}

func (a *agenda) abandonIf(unwanted func(wait) bool) {
	a.waits = slices.DeleteFunc(a.waits, func(w wait) bool {
		if !unwanted(w) {
			return false
		}
		w.task.open--
		if w.call != 0 {
			a.emit(Cancel{w.call})
		}
		return true
	})
}

func (a *agenda) answered(e answer) {
	if i := slices.IndexFunc(a.waits, func(w wait) bool { return w.call == e.to }); i >= 0 {
		a.resume(i, e)
	}
}

// tick ends one timer. Any other that is due has a Tick of its own, and so sees the effects of this one.
func (a *agenda) tick() {
	if i := a.firstTimer(); i >= 0 && !a.waits[i].due.After(a.now) {
		a.resume(i, answer{})
	}
}

func (a *agenda) resume(i int, e answer) {
	w := a.waits[i]
	a.waits = slices.Delete(a.waits, i, i+1)
	w.task.open--
	w.then(e)
}

func (a *agenda) firstTimer() int {
	first := -1
	for i, w := range a.waits {
		if w.call == 0 && (first < 0 || w.due.Before(a.waits[first].due)) {
			first = i
		}
	}
	return first
}

// Due returns when the next Tick is wanted, if one is. Each Step may change it, and it may have passed.
func (r *Reconciler) Due() (at time.Time, wanted bool) {
	if i := r.firstTimer(); i >= 0 {
		return r.waits[i].due, true
	}
	return at, false
}
