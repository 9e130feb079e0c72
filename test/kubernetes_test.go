package test

import (
	"bytes"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"go.yaml.in/yaml/v3"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/lab/launch"
	"github.com/tidewater-chain/tidewater/internal/wait"
)

// A manifest has those settings of a Service or a StatefulSet that decide whether nodes start and find each other.
type manifest struct {
	Kind     string
	Metadata struct{ Name string }
	Spec     struct {
		PublishesUnready bool   `yaml:"publishNotReadyAddresses"`
		Service          string `yaml:"serviceName"`
		Policy           string `yaml:"podManagementPolicy"`
		Replicas         int
		Template         struct {
			Spec struct{ Containers []container }
		}
	}
}

type container struct {
	Args   []string
	Env    []struct{ Name, Value string }
	Start  probe `yaml:"startupProbe"`
	Live   probe `yaml:"livenessProbe"`
	Ready  probe `yaml:"readinessProbe"`
	Mounts []struct {
		Name    string
		Path    string `yaml:"mountPath"`
		SubPath string `yaml:"subPathExpr"`
	} `yaml:"volumeMounts"`
}

type probe struct {
	Get struct{ Path string } `yaml:"httpGet"`
}

// A pod is a process, for which the test plays the kubelet and the Service.
type pod struct {
	container
	s          *site
	node       genesis.Node
	name, root string
	listen     string // behind the address in the roster
	follows    *pod   // must be ready before this one starts, unless nil
	published  bool   // even while it is not ready
	ready      atomic.Bool
}

func (p *pod) passes(which probe) bool {
	answer, err := (&http.Client{Timeout: 3 * time.Second}).Get("http://" + p.s.api(p.node) + which.Get.Path)
	return err == nil && answer.Body.Close() == nil && answer.StatusCode == http.StatusOK
}

// route lets peers through as the Service would.
func (p *pod) route(front net.Listener) {
	for {
		in, err := front.Accept()
		if err != nil {
			return
		}
		go func() {
			defer in.Close()
			if !p.published && !p.ready.Load() {
				return
			}
			if out, err := net.Dial("tcp", p.listen); err == nil {
				go func() { _, _ = io.Copy(out, in); out.Close() }()
				_, _ = io.Copy(in, out)
			}
		}()
	}
}

func (p *pod) mount() {
	for _, m := range p.Mounts {
		at := filepath.Join(p.root, m.Path)
		if m.SubPath != "" {
			check(p.s.T, os.MkdirAll(filepath.Dir(at), 0o755))
			check(p.s.T, os.Link(filepath.Join(p.s.dir, strings.ReplaceAll(m.SubPath, "$(POD)", p.name)), at))
		} else if check(p.s.T, os.MkdirAll(at, 0o755)); m.Name == "genesis" {
			check(p.s.T, os.Link(filepath.Join(p.s.dir, "genesis.json"), filepath.Join(at, "genesis.json")))
		}
	}
}

func (p *pod) start() {
	cmd := exec.Command(devnet.program, p.Args...)
	for _, v := range p.Env {
		if strings.HasPrefix(v.Value, "/") {
			v.Value = p.root + v.Value
		}
		cmd.Env = append(cmd.Env, v.Name+"="+strings.NewReplacer(":7400", p.s.api(p.node), ":7700", p.listen).Replace(v.Value))
	}
	log := fixture.Must(os.Create(filepath.Join(p.s.dir, p.name+".log")))
	defer log.Close()
	cmd.Stderr = log
	p.s.running[p.name] = fixture.Must(launch.Start(cmd))
	p.s.Cleanup(p.s.running[p.name].Kill)
}

// reconcile starts the pods that may start, until all are ready.
func reconcile(s *site, pods []*pod) {
	for ready := 0; ready < len(pods); {
		ready = 0
		for _, p := range pods {
			if s.running[p.name] == nil && (p.follows == nil || p.follows.ready.Load()) {
				p.start()
			}
			if p.ready.Store(p.passes(p.Start) && p.passes(p.Ready)); p.ready.Load() {
				ready++
			}
		}
		if !wait.For(s.ctx, 200*time.Millisecond) {
			s.Fatalf("%d pods are ready\n%s", ready, s.describe())
		}
	}
}

func podsOfTheManifest(s *site) (pods []*pod) {
	ports := fixture.Must(launch.ReservePorts(s.genesis.Nodes()))
	s.Cleanup(ports.Release)
	published := map[string]bool{}
	for file := yaml.NewDecoder(bytes.NewReader(fixture.Must(os.ReadFile("../deploy/kubernetes/tidewater.yaml")))); ; {
		var m manifest
		if err := file.Decode(&m); err == io.EOF {
			return pods
		} else if check(s.T, err); m.Kind == "Service" {
			published[m.Metadata.Name] = m.Spec.PublishesUnready
		}
		for i := range m.Spec.Replicas {
			n := len(pods)
			p := &pod{
				container: m.Spec.Template.Spec.Containers[0], s: s, node: n, name: fmt.Sprint(m.Metadata.Name, i), root: s.TempDir(),
				listen: fmt.Sprint("127.0.0.1:", ports.First+n), published: published[m.Spec.Service],
			}
			if i > 0 && m.Spec.Policy != "Parallel" {
				p.follows = pods[n-1]
			}
			front := fixture.Must(net.Listen("tcp", s.genesis.Member(n).Address))
			s.Cleanup(func() { front.Close() })
			go p.route(front)
			p.mount()
			pods = append(pods, p)
		}
	}
}

func TestTheManifestsLaunchAndLetRestartedBuildersFindEachOther(t *testing.T) {
	s := newSite(t, "--relays", "4", "--builders", "4", "--block-interval", "1s")
	pods := podsOfTheManifest(s)
	for _, p := range []*pod{pods[0], pods[4]} {
		for p.start(); !p.passes(p.Start) || !p.passes(p.Live); {
			if !wait.For(s.ctx, 50*time.Millisecond) {
				t.Fatalf("%s would be killed while it waits for its peers\n%s", p.name, s.describe())
			}
		}
	}
	for _, p := range pods[4:] { // as the guide has it done in each pod
		check(t, os.MkdirAll(p.root+"/data/node", 0o700))
		s.must("launch", "--dir", p.root+"/data/node")
	}
	reconcile(s, pods)
	s.must("submit", "--relay", s.api(0), "--wait")

	for _, p := range pods[4:] {
		s.kill(p.node)
		p.ready.Store(false)
		delete(s.running, p.name)
	}
	reconcile(s, pods)
	s.must("submit", "--relay", s.api(1), "--wait")

	for _, p := range pods[4:] { // root can write to any folder, so the test looks at what was written
		if besideKey := fixture.Must(os.ReadDir(p.root + "/key")); len(besideKey) != 1 {
			t.Errorf("%s has %v in its read-only mount", p.name, besideKey)
		}
	}
}
