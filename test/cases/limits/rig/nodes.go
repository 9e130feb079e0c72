//go:build linux

package main

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
)

// firstGroup is the first node's group. Each node has its own, by which the firewall marks its connections.
const firstGroup = 30000

var (
	nodes   []*node          // the relays, and then the builders
	network *genesis.Genesis // at the rating of the moment
	crashes atomic.Int64
	asker   = &http.Client{Timeout: 3 * time.Second, Transport: &http.Transport{MaxIdleConnsPerHost: 4}}
)

type node struct {
	index                 int
	name, role, host, api string
	syncDelay             time.Duration // from its next start
	cpus                  string        // for taskset

	process atomic.Pointer[process] // nil while it is down
	paused  atomic.Bool
	peakMB  atomic.Int64
}

type process struct {
	group  int // the ID of its first process, which is strace if it is traced
	traced bool
	ended  chan struct{}
}

// found makes the keys and the genesis, and gives the word for the launch.
func found() {
	args := append([]string{"genesis", "--dir", ".", "--rating", fmt.Sprint(*rating)}, strings.Fields(*founding)...)
	if !slices.Contains(args, "--prover") {
		args = append(args, "--prover", "free")
	}
	for i := range *relays + *builders {
		n, seat := &node{index: i, role: "relay", host: fmt.Sprint("127.9.0.", i+1)}, i
		if i >= *relays {
			n.role, seat = "builder", i-*relays
		}
		n.name, n.api = fmt.Sprint(n.role[:1], seat), n.host+":19000"
		file := fmt.Sprint(n.role, seat, ".json")
		must(os.WriteFile(file, run(*binary, "keygen", n.role, "--address", n.host+":19001", "--key", n.name+".key"), 0o644))
		nodes, args = append(nodes, n), append(args, file)
	}
	run(*binary, args...)
	var err error
	network, err = genesis.Load("genesis.json")
	must(err)
	for _, n := range pick("builders") {
		must(os.MkdirAll(n.folder(), 0o700))
		run(*binary, "launch", "--dir", n.folder())
	}
	applyFirewall()
}

// pick takes names such as r0 and b3, and the words relays, builders and all.
func pick(names ...string) (picked []*node) {
	for _, n := range nodes {
		if slices.Contains(names, n.name) || slices.Contains(names, "all") || slices.Contains(names, n.role+"s") {
			picked = append(picked, n)
		}
	}
	return picked
}

// each acts on some nodes at once.
func each(some []*node, act func(*node)) {
	var all sync.WaitGroup
	for _, n := range some {
		all.Go(func() { act(n) })
	}
	all.Wait()
}

func (n *node) folder() string { return "disks/" + n.name }

func (n *node) start() {
	if n.process.Load() != nil {
		return
	}
	log, err := os.OpenFile(n.name+".log", os.O_APPEND|os.O_CREATE|os.O_WRONLY, 0o644)
	must(err)
	defer log.Close()
	args := []string{*binary, n.role, "--key", n.name + ".key", "--dir", n.folder(), "--api", n.api, "--listen", n.host + ":19001", "--pprof", "--cores", *cores}
	if n.syncDelay > 0 {
		inject := fmt.Sprint("inject=fsync,fdatasync:delay_exit=", n.syncDelay.Microseconds())
		args = append([]string{"strace", "-f", "-qq", "--seccomp-bpf", "-o", "/dev/null", "-e", "trace=fsync,fdatasync", "-e", inject}, args...)
	}
	if n.cpus != "" {
		args = append([]string{"taskset", "-c", n.cpus}, args...)
	}
	cmd := exec.Command(args[0], args[1:]...)
	cmd.Stdout, cmd.Stderr, cmd.Env = log, log, append(os.Environ(), "GOMAXPROCS="+*cores)
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Credential: &syscall.Credential{Uid: uint32(os.Getuid()), Gid: uint32(firstGroup + n.index), NoSetGroups: true}}
	must(cmd.Start())
	p := &process{group: cmd.Process.Pid, traced: n.syncDelay > 0, ended: make(chan struct{})}
	n.process.Store(p)
	n.paused.Store(false)
	go func() {
		defer close(p.ended)
		if err := cmd.Wait(); n.process.CompareAndSwap(p, nil) {
			logf("CRASH %s: %v", n.name, err)
			crashes.Add(1)
		}
	}()
}

// signal ignores a process that has ended, which start reports.
func (p *process) signal(s syscall.Signal) { _ = syscall.Kill(-p.group, s) }

func (n *node) kill() {
	if p := n.process.Swap(nil); p != nil {
		p.signal(syscall.SIGKILL)
		<-p.ended
	}
}

func (n *node) pause()  { n.setPaused(true, syscall.SIGSTOP) }
func (n *node) resume() { n.setPaused(false, syscall.SIGCONT) }

func (n *node) setPaused(paused bool, s syscall.Signal) {
	if p := n.process.Load(); p != nil {
		n.paused.Store(paused)
		p.signal(s)
	}
}

func (n *node) running() bool { return n.process.Load() != nil && !n.paused.Load() }

// pid is that of the node itself, or 0 if it has just ended.
func (p *process) pid() int {
	if !p.traced {
		return p.group
	}
	return procNumber(fmt.Sprintf("/proc/%d/task/%[1]d/children", p.group), 0)
}

// procNumber returns one field of a file, or 0.
func procNumber(path string, field int) (number int) {
	text, _ := os.ReadFile(path)
	if fields := strings.Fields(string(text)); field < len(fields) {
		number, _ = strconv.Atoi(fields[field])
	}
	return number
}

func (n *node) residentMB() int {
	p := n.process.Load()
	if p == nil {
		return 0
	}
	mb := procNumber(fmt.Sprint("/proc/", p.pid(), "/statm"), 1) * os.Getpagesize() / 1e6
	n.peakMB.Store(max(n.peakMB.Load(), int64(mb)))
	return mb
}

// pin takes positions among the cores that the rig may use, such as 0 or 1-3.
func (n *node) pin(span string) {
	status, err := os.ReadFile("/proc/self/status")
	must(err)
	_, allowed, _ := strings.Cut(string(status), "Cpus_allowed_list:")
	mine := expand(strings.Fields(allowed)[0])
	var cpus []string
	for _, position := range expand(span) {
		cpus = append(cpus, fmt.Sprint(mine[position%len(mine)]))
	}
	n.cpus = strings.Join(cpus, ",")
	if p := n.process.Load(); p != nil {
		run("taskset", "-a", "-p", "-c", n.cpus, fmt.Sprint(p.pid()))
	}
}

// expand lists the numbers of a text such as 0,2-4.
func expand(list string) (numbers []int) {
	for part := range strings.SplitSeq(list, ",") {
		ends := strings.Split(part, "-")
		for i := number(ends[0]); i <= number(ends[len(ends)-1]); i++ {
			numbers = append(numbers, i)
		}
	}
	return numbers
}

func (n *node) get(path string) (int, []byte) { return read(asker.Get("http://" + n.api + path)) }

type status struct {
	Height  int
	Ready   bool
	Pool    int `json:"pool_items"`
	Expired int `json:"items_expired"`
}

func (n *node) status() (s status, answered bool) {
	if !n.running() {
		return s, false
	}
	code, body := n.get("/v1/status")
	answered = code == http.StatusOK && json.Unmarshal(body, &s) == nil
	return s, answered
}
