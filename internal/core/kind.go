package core

import (
	"reflect"
	"strings"
)

// A Wrapper is a task's outcome as a watcher of the machine has wrapped it. The watcher unwraps it for the machine.
type Wrapper interface{ Unwrap() Event }

// Kind names an event for metrics and reports: by its type, or by that of its message.
func Kind(event Event) string {
	if wrapper, ok := event.(Wrapper); ok {
		event = wrapper.Unwrap()
	}
	if received, ok := event.(Received); ok {
		event = received.Message
	}
	return strings.TrimPrefix(reflect.TypeOf(event).String(), "*")
}
