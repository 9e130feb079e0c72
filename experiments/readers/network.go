package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/tidewater-chain/tidewater/client"
	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/lab/launch"
	"github.com/tidewater-chain/tidewater/internal/wait"
)

const relays = 4

// A network is a devnet and its followers, each on cores of its own.
type network struct {
	dir        string
	genesis    *genesis.Genesis
	relays     []*client.Node
	builder    *client.Node
	subjects   []subject
	otherCores int
	ports      *launch.Ports
	processes  []*launch.Process
}

// A subject is a node that is read from: a follower, or the builder.
type subject struct {
	*client.Node
	name, binary string
}

func startNetwork(ctx context.Context) (n *network, err error) {
	subjects := []subject{{name: "follower", binary: *binary}}
	if *against != "" && !*atBuilder {
		subjects = append(subjects, subject{name: "against", binary: *against})
	}
	own := *cores * len(subjects)
	all, err := launch.Cores()
	if err == nil && len(all) <= own {
		err = fmt.Errorf("-cores: following takes %d, and that leaves none of these %d for the network and the clients", own, len(all))
	}
	if err != nil {
		return nil, err
	}
	n = &network{subjects: subjects, otherCores: len(all) - own}
	if n.dir, err = os.MkdirTemp("", "readers-"); err != nil {
		return nil, err
	}
	if n.ports, err = launch.ReservePorts(len(subjects)); err != nil {
		return n, err
	}
	if err := exec.Command("taskset", "-acp", list(all[own:]), strconv.Itoa(os.Getpid())).Run(); err != nil {
		return n, fmt.Errorf("taskset: %w", err)
	}
	devnet, err := n.start(all[own:], "devnet", *binary, "devnet", "--dir", n.dir, "--traffic=0", "--prover=free",
		fmt.Sprint("--relays=", relays), fmt.Sprint("--builders=", *builders), fmt.Sprint("--rating=", *rate), fmt.Sprint("--block-interval=", *interval))
	if err != nil {
		return n, err
	}
	var endpoints struct{ Relays, Builders []string }
	for endpoints.Builders == nil {
		select {
		case <-devnet.Done():
			return n, errors.New(launch.LastWords(devnet, filepath.Join(n.dir, "devnet.log")))
		default:
		}
		if text, err := os.ReadFile(filepath.Join(n.dir, "endpoints.json")); err == nil && json.Unmarshal(text, &endpoints) != nil || !wait.For(ctx, 100*time.Millisecond) {
			return n, errors.New("the devnet has given no endpoints")
		}
	}
	for _, url := range endpoints.Relays {
		n.relays = append(n.relays, client.NewNode(url, nil))
	}
	file := filepath.Join(n.dir, "genesis.json")
	n.builder = client.NewNode(endpoints.Builders[0], nil)
	for i, s := range subjects {
		if subjects[i].Node = n.builder; *atBuilder {
			break
		}
		api := fmt.Sprint("127.0.0.1:", n.ports.First+i)
		subjects[i].Node = client.NewNode(api, nil)
		follower, err := n.start(all[i**cores:][:*cores], s.name, s.binary,
			"follow", "--genesis", file, "--dir", filepath.Join(n.dir, s.name), "--api", api, "--from", endpoints.Builders[0], "--pprof")
		if err != nil {
			return n, err
		}
		if !follower.AwaitReady(ctx, subjects[i].Node) {
			return n, errors.New(launch.LastWords(follower, filepath.Join(n.dir, s.name+".log")))
		}
	}
	n.genesis, err = genesis.Load(file)
	return n, err
}

func list(cores []int) string {
	return strings.ReplaceAll(strings.Trim(fmt.Sprint(cores), "[]"), " ", ",")
}

func (n *network) start(cores []int, name string, command ...string) (*launch.Process, error) {
	out, err := os.Create(filepath.Join(n.dir, name+".log"))
	if err != nil {
		return nil, err
	}
	defer out.Close()
	cmd := exec.Command("taskset", append([]string{"-c", list(cores)}, command...)...)
	cmd.Stdout, cmd.Stderr = out, out
	p, err := launch.Start(cmd)
	if err == nil {
		n.processes = append(n.processes, p)
	}
	return p, err
}

func (n *network) stop() {
	for _, s := range n.subjects {
		said, _ := os.ReadFile(filepath.Join(n.dir, s.name+".log")) // there is none with -at-builder
		os.Stderr.Write(said)
	}
	for _, p := range n.processes {
		p.Stop(10 * time.Second)
	}
	if n.ports != nil {
		n.ports.Release()
	}
	os.RemoveAll(n.dir)
}

type usage struct{ cpu, resident float64 }

// usageOf is zeros if the node doesn't answer.
func usageOf(ctx context.Context, node *client.Node) usage {
	metrics, _ := node.Metrics(ctx)
	value := func(name string) (v float64) {
		if found := regexp.MustCompile(`(?m)^` + name + ` (.+)$`).FindSubmatch(metrics); found != nil {
			v, _ = strconv.ParseFloat(string(found[1]), 64)
		}
		return v
	}
	return usage{value("process_cpu_seconds_total"), value("process_resident_memory_bytes")}
}

func (s subject) profile(ctx context.Context, kind, file string) {
	request, _ := http.NewRequestWithContext(ctx, http.MethodGet, fmt.Sprintf("%s/debug/pprof/%s?seconds=%.0f", s.URL(), kind, min(20, length.Seconds()-1)), nil) // the URL is sound
	response, err := http.DefaultClient.Do(request)
	var data []byte
	if err == nil {
		defer response.Body.Close()
		data, err = io.ReadAll(response.Body)
	}
	if err = errors.Join(err, os.WriteFile(file, data, 0o644)); err != nil {
		log.Print("-profile: ", err)
	}
}
