package sim

import (
	"fmt"
	"reflect"
	"slices"
	"strings"
	"time"

	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/set"
)

// Events and effects are described by reflection, so that a new message or field shows in a trace at once.

// longestList is how much of a list a line shows.
const longestList = 12

// describe puts a value on one line. It leaves out zero fields, and shows times and ticks from the run's time 0.
func (w *world) describe(what any) string { return w.describeTyped(reflect.ValueOf(what)) }

func (w *world) describeTyped(v reflect.Value) string {
	if s := reflect.Indirect(v); s.Kind() == reflect.Struct {
		return s.Type().Name() + w.describeValue(v)
	}
	return w.describeValue(v)
}

func (w *world) describeValue(v reflect.Value) string {
	if !v.IsValid() || v.Kind() == reflect.Pointer && v.IsNil() {
		return "nil"
	}
	if v.CanInterface() {
		if text, known := w.describeKnown(v.Interface()); known {
			return text
		}
	}
	switch v.Kind() {
	case reflect.Interface:
		return w.describeTyped(v.Elem())
	case reflect.Pointer:
		return w.describeValue(v.Elem())
	case reflect.Struct:
		return w.describeFields(v)
	case reflect.Slice, reflect.Array:
		if v.Type().Elem().Kind() == reflect.Uint8 {
			return fmt.Sprintf("(%d bytes)", v.Len())
		}
		return describeList(v.Len(), func(i int) string { return w.describeValue(v.Index(i)) })
	}
	return fmt.Sprint(v)
}

func (w *world) describeKnown(value any) (text string, known bool) {
	firstTick := w.genesis.Tick().At(wallAt(0))
	switch v := value.(type) {
	case item.Time:
		return v.Sub(wallAt(0)).String(), true
	case time.Duration:
		return v.Round(time.Microsecond).String(), true
	case set.Tick:
		return fmt.Sprint(int64(v - firstTick)), true
	case item.Hash:
		return fmt.Sprintf("%.8s", fmt.Sprint(v)), true
	case set.Bitmap:
		origins := slices.Collect(v.All())
		return describeList(len(origins), func(i int) string { return fmt.Sprint(origins[i]) }), true
	case []set.Print:
		return fmt.Sprintf("(%d)", len(v)), true
	case set.Set:
		return fmt.Sprintf("(%d rows)", len(v.Rows())), true
	case *set.Segment:
		name := v.Name()
		name.Tick -= firstTick
		return fmt.Sprintf("%v×%d", name, v.Len()), true
	case error:
		return fmt.Sprintf("%q", v), true
	}
	return "", false
}

// describeFields shows only numbers and flags of a private field: the rest may be a machine's whole state.
func (w *world) describeFields(v reflect.Value) string {
	var fields []string
	for field, value := range v.Fields() {
		simple := value.Kind() <= reflect.Float64
		if shown := field.IsExported() && value.Kind() != reflect.Func || simple; shown && (!value.IsZero() || field.Name == "Peer") {
			fields = append(fields, field.Name+":"+w.describeValue(value))
		}
	}
	return "{" + strings.Join(fields, " ") + "}"
}

func describeList(length int, element func(int) string) string {
	var shown []string
	for i := range min(length, longestList) {
		shown = append(shown, element(i))
	}
	if length > longestList {
		shown = append(shown, fmt.Sprintf("and %d more", length-longestList))
	}
	return "[" + strings.Join(shown, " ") + "]"
}

// eachSegment visits the whole segments in a value's public fields.
func eachSegment(what any, visit func(*set.Segment)) {
	if segments, ok := what.([]*set.Segment); ok {
		for _, s := range segments {
			if !s.IsStub() {
				visit(s)
			}
		}
	} else if v := reflect.Indirect(reflect.ValueOf(what)); v.Kind() == reflect.Struct {
		for field, value := range v.Fields() {
			if field.IsExported() {
				eachSegment(value.Interface(), visit)
			}
		}
	}
}
