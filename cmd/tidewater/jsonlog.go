package main

import (
	"bufio"
	"cmp"
	"log/slog"
	"os"
	"os/signal"
	"regexp"
	"slices"
	"strings"
	"syscall"

	"github.com/tidewater-chain/tidewater/internal/text"
)

var jsonSetting = regexp.MustCompile(`(?m)^\s*log_format\s*=\s*["']json["']`)

// logsJSON reports whether the arguments run a node whose log is JSON. It does without the parser, whose errors must be JSON too.
func logsJSON(args []string) bool {
	if !runsNode(args) {
		return false
	}
	if format := given(args, "--log-format", "TIDEWATER_LOG_FORMAT"); format != "" {
		return format == "json"
	}
	config := given(args, "--config", "TIDEWATER_CONFIG")
	if info, err := os.Stat(config); err != nil || !info.Mode().IsRegular() { // a pipe can be read only once
		return false
	}
	settings, _ := text.ReadFile(config) // the parser reports any error
	return jsonSetting.Match(settings)
}

func runsNode(args []string) bool {
	return len(args) > 0 && slices.Contains([]string{"relay", "builder", "follow"}, args[0])
}

func given(args []string, flag, variable string) (value string) {
	for i, arg := range args {
		if rest, ok := strings.CutPrefix(arg, flag+"="); ok {
			value = rest
		} else if arg == flag && i+1 < len(args) {
			value = args[i+1]
		}
	}
	return cmp.Or(value, os.Getenv(variable))
}

// wrapLogCmd turns what bypasses a node's log into lines of JSON. It is a process of its own, since Go stops all else before it prints a crash.
type wrapLogCmd struct{}

// Run ends when the node has, and for no signal that is sent to both.
func (wrapLogCmd) Run() error {
	signal.Ignore(os.Interrupt, syscall.SIGTERM, syscall.SIGHUP, syscall.SIGQUIT, syscall.SIGPIPE)
	log := slog.New(slog.NewJSONHandler(os.Stderr, nil))
	for lines := bufio.NewReader(os.Stdin); ; {
		line, _, err := lines.ReadLine()
		if err != nil {
			return nil
		}
		if len(line) > 0 {
			log.Error(string(line), "source", "stderr")
		}
	}
}
