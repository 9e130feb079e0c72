//go:build linux

package main

import (
	"fmt"
	"os"
	"strings"
)

// The firewall's rules for the cuts, and for the lines that have a cap.
var cutRules, capRules string

func applyFirewall() {
	var marks strings.Builder
	for _, n := range nodes {
		fmt.Fprintf(&marks, "ct state new meta skgid %d ct mark set %d\n", firstGroup+n.index, n.index+1)
	}
	rules := "add table ip cuts\ndelete table ip cuts\ntable ip cuts {\n" +
		"chain out {\ntype filter hook output priority 0;\n" + marks.String() + capRules + "}\n" +
		"chain inp {\ntype filter hook input priority 0;\n" + cutRules + "}\n}\n"
	must(os.WriteFile("rules", []byte(rules), 0o644))
	run("nft", "-f", "rules")
}

func cut(side, otherSide []*node) {
	for _, a := range side {
		for _, b := range otherSide {
			cutRules += fmt.Sprintf("ct mark %d ct original ip daddr %s drop\nct mark %d ct original ip daddr %s drop\n", a.index+1, b.host, b.index+1, a.host)
		}
	}
	applyFirewall()
}

func heal() {
	cutRules = ""
	applyFirewall()
}

// capLines caps one direction of each node's line to its peers, with a buffer of 50 ms. Clients' traffic is not counted.
func capLines(some []*node, mbit int, up bool) {
	if capRules == "" {
		run("ip", "link", "set", "lo", "mtu", "1500", "gso_max_size", "16384")
		run("tc", "qdisc", "add", "dev", "lo", "root", "handle", "1:", "htb")
	}
	for _, n := range some {
		class, dialled, dialling := fmt.Sprintf("1:%x", n.index+1), "original", "reply"
		if up {
			class, dialled, dialling = fmt.Sprintf("1:%x", n.index+257), dialling, dialled
		}
		run("tc", "class", "replace", "dev", "lo", "parent", "1:", "classid", class, "htb", "rate", fmt.Sprint(mbit, "mbit"), "burst", "64k", "cburst", "64k", "quantum", "20000")
		run("tc", "qdisc", "replace", "dev", "lo", "parent", class, "bfifo", "limit", fmt.Sprint(mbit*1e6/8/20))
		capRules += fmt.Sprintf("meta l4proto tcp ct original ip daddr %s ct original proto-dst 19001 ct direction %s meta priority set %s\n", n.host, dialled, class)
		capRules += fmt.Sprintf("ct mark %d ct direction %s meta priority set %s\n", n.index+1, dialling, class)
	}
	applyFirewall()
}

// traffic says what each capped line has carried so far.
func traffic() string {
	return oneLine(run("sh", "-c", `tc -s class show dev lo | awk '/^class/ {c = $3} /Sent/ {printf "%s=%.0fMB,%sdrops ", c, $2/1e6, $7}'`))
}
