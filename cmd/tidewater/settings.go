package main

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"regexp"
	"slices"
	"strings"

	"github.com/alecthomas/kong"
)

// A slip is what a settings file, an environment file or a manifest leaves in a value, where a shell would have dealt with it.
type slip struct {
	pattern *regexp.Regexp
	what    string
}

var (
	slips = []slip{
		{regexp.MustCompile(`[\p{C}\x{a0}]`), "has an end of line, or another character that can't be seen"},
		{regexp.MustCompile(`^\s|\s$`), "begins or ends with a space"},
		{regexp.MustCompile("^[\"'`“”‘’]|[\"'`“”‘’]$"), "has quotes as a part of it"},
		{regexp.MustCompile(`\s#`), "has a comment as a part of it"},
		{regexp.MustCompile(`\$[{(]\w|(^|[/:=])\$[A-Z_]+([/:=.]|$)|^%\w+%|{{.*}}`), "has a variable that nothing has expanded"},
	}
	pathSlips = []slip{
		{regexp.MustCompile(`^~`), "begins with ~, which only a shell expands"},
		{regexp.MustCompile(`(^|/)\$[A-Za-z_]|(^|/)%[a-zA-Z](/|$)`), "has a variable that nothing has expanded"},
		{regexp.MustCompile(`^(\w+://|unix:|file:)`), "is a URL, and not a path"},
	}
	addressSlips = []slip{{regexp.MustCompile(`[\s;]`), "has a space or a semicolon, and only commas separate a list"}}

	password = regexp.MustCompile(`(?s)^(\w+://)?.*@`) // which may have any character
	octal    = regexp.MustCompile(`^[-+]?0\d`)
)

// AfterApply is called by kong. It looks at every setting of a node, and at each flag of any command that names a file or an address.
func (*cli) AfterApply(k *kong.Context) error {
	for _, flag := range k.Flags() {
		if name := emptyVariable(k, flag); name != "" {
			return fmt.Errorf("--%s: the variable %s is empty; give it a value, or unset it", flag.Name, name)
		}
		if len(flag.Envs) > 0 || isPath(flag) || isAddress(flag) {
			if err := checkSetting(flag); err != nil {
				return fmt.Errorf("--%s: %w", flag.Name, err)
			}
		}
	}
	return nil
}

// emptyVariable names the empty variable that a flag would take its value from, if there is one.
func emptyVariable(k *kong.Context, flag *kong.Flag) string {
	if slices.ContainsFunc(k.Path, func(p *kong.Path) bool { return p.Flag == flag && !p.Resolved }) {
		return "" // the command line has the flag
	}
	for _, name := range flag.Envs {
		if value, set := os.LookupEnv(name); set && value == "" {
			return name
		}
	}
	return ""
}

// refuseEmptyValues keeps a script whose own variable is unset from getting a default that it did not mean.
func refuseEmptyValues(k *kong.Kong) error {
	return kong.Visit(k.Model, func(node kong.Visitable, next kong.Next) error {
		if value, ok := node.(*kong.Value); ok {
			value.Mapper = nonEmpty{value.Mapper, value.IsBool()}
		}
		return next(nil)
	})
}

type nonEmpty struct {
	kong.Mapper
	isBool bool
}

// IsBool implements kong.BoolMapper.
func (m nonEmpty) IsBool() bool { return m.isBool }

// Decode implements kong.Mapper.
func (m nonEmpty) Decode(ctx *kong.DecodeContext, target reflect.Value) error {
	next := ctx.Scan.Peek()
	if next.Value != "" || m.isBool && next.Type != kong.FlagValueToken {
		return m.Mapper.Decode(ctx, target)
	}
	// kong reads the variables of every command into their flags. AfterApply refuses only those of the command that runs.
	if target == ctx.Value.Target && len(ctx.Value.Tag.Envs) > 0 {
		if ctx.Value.HasDefault {
			return ctx.Value.Parse(kong.Scan(ctx.Value.Default), target)
		}
		return nil
	}
	return errors.New("it is empty; give it a value, or leave it out")
}

func isPath(flag *kong.Flag) bool { return flag.PlaceHolder == "FILE" || flag.PlaceHolder == "DIR" }

func isAddress(flag *kong.Flag) bool {
	return slices.Contains([]string{"URL", "HOST:PORT", "ORIGIN", "CIDR", "WRONG=RIGHT"}, flag.PlaceHolder)
}

func checkSetting(flag *kong.Flag) (err error) {
	switch value := flag.Target; {
	case value.Kind() == reflect.String:
		return checkText(flag, value.String())
	case value.Kind() == reflect.Slice && value.Type().Elem().Kind() == reflect.String:
		for i := 0; err == nil && i < value.Len(); i++ {
			element := strings.Trim(value.Index(i).String(), " ") // as after a comma
			if value.Index(i).SetString(element); element == "" {
				return errors.New("its list has an empty place")
			}
			err = checkText(flag, element)
		}
	case value.Kind() == reflect.Map:
		for _, key := range value.MapKeys() {
			err = errors.Join(err, checkText(flag, key.String()))
		}
	}
	return err
}

func checkText(flag *kong.Flag, text string) error {
	possible, subject, advice := slips, fmt.Sprintf("%q", text), ""
	switch {
	case flag.Name == "token":
		text, subject = strings.TrimSpace(text), "it"
	case isAddress(flag):
		text = password.ReplaceAllString(text, "$1")
		possible, subject = slices.Concat(slips, addressSlips), fmt.Sprintf("%q", text)
	case isPath(flag):
		if _, err := os.Lstat(text); err == nil && (filepath.IsAbs(text) || strings.HasPrefix(text, "./")) {
			return nil
		} else if err == nil {
			advice = "; if you do mean the one that is here by that name, put ./ before it"
		}
		possible = slices.Concat(slips, pathSlips)
	}
	if err := firstSlip(possible, text, subject); err != nil {
		return fmt.Errorf("%w%s", err, advice)
	}
	return nil
}

func firstSlip(possible []slip, text, subject string) error {
	for _, s := range possible {
		if s.pattern.MatchString(text) {
			return fmt.Errorf("%s %s", subject, s.what)
		}
	}
	return nil
}

// decimalsOnly keeps kong from reading 0100 as 64.
func decimalsOnly() (options []kong.Option) {
	usual := kong.NewRegistry().RegisterDefaults()
	for _, number := range []any{0, int64(0), uint16(0), uint32(0), uint64(0)} {
		kind := reflect.TypeOf(number)
		options = append(options, kong.TypeMapper(kind, kong.MapperFunc(func(ctx *kong.DecodeContext, target reflect.Value) error {
			if text, _ := ctx.Scan.Peek().Value.(string); octal.MatchString(text) {
				return fmt.Errorf("%s begins with 0, and would be read as octal", text)
			}
			return usual.ForType(kind).Decode(ctx, target)
		})))
	}
	return options
}

// othersVariable matches what Kubernetes makes for a Service whose name begins with tidewater, and the tests' own.
var othersVariable = regexp.MustCompile(`_SERVICE_(HOST|PORT)|_PORT(_\d+_|$)|^TIDEWATER_TEST_`)

// unreadVariables returns the names of those that look like settings, and that no command reads.
func unreadVariables(app *kong.Application) (names []string) {
	read := map[string]bool{}
	_ = kong.Visit(app, func(node kong.Visitable, next kong.Next) error {
		if flag, ok := node.(*kong.Flag); ok {
			for _, name := range flag.Envs {
				read[name] = true
			}
		}
		return next(nil)
	})
	for _, variable := range os.Environ() {
		if name, _, _ := strings.Cut(variable, "="); strings.HasPrefix(strings.ToUpper(name), "TIDEWATER_") && !read[name] && !othersVariable.MatchString(name) {
			names = append(names, name)
		}
	}
	return names
}
