// A worker that records a run through the agent. Go needs no library for that.
package main

import (
	"encoding/json"
	"fmt"
	"log"
	"net"
	"os"
)

type event struct {
	Kind string `json:"kind"`
	Time int64  `json:"time"`
	Body []byte `json:"body_base64"`
}

type node struct {
	Key       string  `json:"key"`
	ParentKey string  `json:"parent_key,omitempty"`
	Events    []event `json:"events"`
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

// Usage: worker SOCKET NAME [PARENT_KEY]
func main() {
	agent, err := net.Dial("unix", os.Args[1])
	check(err)
	lines, name, parent := json.NewEncoder(agent), os.Args[2], ""
	if len(os.Args) > 3 {
		parent = os.Args[3]
	}
	for clock := int64(1); clock <= 100; clock++ {
		key := fmt.Sprintf("%s-%d", name, clock)
		check(lines.Encode(node{key, parent, []event{{"log", clock, []byte("wrote 1 block")}}}))
		parent = key
	}

	check(lines.Encode(map[string]string{"wait": "saved"}))
	var answer struct {
		OK    bool
		Error string
	}
	check(json.NewDecoder(agent).Decode(&answer))
	if !answer.OK {
		log.Fatal(answer.Error)
	}
}
