package core

import (
	"reflect"
	"strings"
)

// Kind names an event for metrics and reports: by its type, or by that of its message.
func Kind(event Event) string {
	if received, ok := event.(Received); ok {
		event = received.Message
	}
	return strings.TrimPrefix(reflect.TypeOf(event).String(), "*")
}
