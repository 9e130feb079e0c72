package p2p

import (
	"fmt"
	"strconv"
	"strings"
	"time"
	"unicode"
)

// A Ban tells a dialler that the node which answers is about to hang up on it. It is
// for operators: it comes signed, in the answer's note, and changes nothing that either end does.
type Ban struct {
	Left   time.Duration // a length, since the two clocks need not agree; 0 for no ban
	Reason string
}

func (b Ban) note() string {
	if b.Left <= 0 {
		return ""
	}
	return fmt.Sprintf("banned %d %s", (b.Left+time.Second-1)/time.Second, b.Reason)
}

// parseBan leaves out what a terminal would obey.
func parseBan(note string) Ban {
	rest, banned := strings.CutPrefix(note, "banned ")
	left, reason, _ := strings.Cut(rest, " ")
	seconds, err := strconv.ParseUint(left, 10, 32)
	if !banned || err != nil {
		return Ban{}
	}
	return Ban{time.Duration(seconds) * time.Second, strings.Map(printable, reason)}
}

func printable(c rune) rune {
	if !unicode.IsPrint(c) {
		return '?'
	}
	return c
}

// Ban returns what the peer said of this node, if this node dialled.
func (l *Link) Ban() Ban { return l.conn.ban }
