"""Crashes small programs in six languages, and writes their reports as a tree: `real_reports.py OUT.jsonl`.

A node's key names its true bug. Each program takes a bug's number and a seed, and reaches the bug by one of two callers.
"""

import json
import os
import subprocess
import sys
import tempfile

PROGRAMS = {
    "a.py": ("", "python3 a.py", 8, """
import json, random, sys, threading, uuid
bug, r = int(sys.argv[1]), random.Random(sys.argv[2])
def a(): {}[r.randrange(999)]
def b(): {}[r.randrange(999)]
def c(): assert r.random() > 1
def d(): raise ValueError(f"no quorum in {[r.randrange(9) for _ in range(r.randrange(5))]} for {uuid.uuid4()}")
def e(): json.loads(" " * r.randrange(99) + "x")
def f(): open(f"/tmp/run{r.getrandbits(30):x}/wal")
def g(): raise RuntimeError(f"{object()} is closed after {r.random() * 9:.3f}s")
def h(): raise ExceptionGroup("tasks failed", [TimeoutError(r.random())] * r.randrange(1, 4))
run = [a, b, c, d, e, f, g, h][bug]
run() if r.random() < .5 else threading.Thread(target=run).start()
"""),
    "a.js": ("", "node a.js", 5, """
const r = Math.floor(Math.random() * 999), assert = require('assert');
function a() { [][r].term; } function b() { ({})[r].term; }
function c() { throw new Error(`lost ${require('crypto').randomUUID()} at ${new Date().toISOString()}`); }
function d() { assert.strictEqual(r, -1); } function e() { require('fs').readFileSync(`/data/seg-${r}.log`); }
const run = [a, b, c, d, e][process.argv[2]]; r % 2 ? run() : setTimeout(run);
"""),
    "A.java": ("javac A.java", "java -ea -Xshare:auto A", 6, """
import java.util.*;
public class A { static int r = new Random().nextInt(999); static String s;
  static void a() { s.length(); } static void b() { s.length(); } static void c() { new ArrayList<>().get(r); }
  static void d() { throw new IllegalStateException(new Object() + " has " + Collections.nCopies(r % 4, r)); }
  static void e() { assert r < 0 : "term " + r; } static void f() { Integer.parseInt("x" + r); }
  public static void main(String[] v) { Runnable run = new Runnable[] {A::a, A::b, A::c, A::d, A::e, A::f}[Integer.parseInt(v[0])];
    if (r % 2 == 0) run.run(); else java.util.concurrent.CompletableFuture.runAsync(run).join(); } }
"""),
    "a.c": ("gcc -g -fsanitize=address,undefined -fno-sanitize-recover a.c -o c", "./c", 8, """
#include <assert.h>
#include <stdlib.h>
#include <string.h>
int r; volatile char *p;
void a(void) { p = malloc(r); free((void *)p); r = p[0]; }
void b(void) { p = malloc(r); free((void *)p); r = p[0]; }
void c(void) { p = malloc(r); memset((void *)p, 0, r + 9); }
void d(void) { p = malloc(r); free((void *)p); free((void *)p); }
void e(void) { r += 2147483647; }
void f(void) { assert(r < 0); }
void g(void) { p = (char *)(long)r; *p = 1; }
void h(void) { p = malloc(r); p = 0; }
void (*all[])(void) = {a, b, c, d, e, f, g, h};
void via(int n) { all[n](); }
int main(int c, char **v) { r = atoi(v[2]) * 37 + 1; r % 2 ? via(atoi(v[1])) : all[atoi(v[1])](); }
"""),
    "a.rs": ("rustc -g a.rs -o rs", "env RUST_BACKTRACE=1 ./rs", 7, """
fn a(r: usize) { vec![1u8].get(r + 1).unwrap(); }
fn b(r: usize) { vec![2u8].get(r + 1).unwrap(); }
fn c(r: usize) { let _ = vec![0; r % 5][r + 5]; }
fn d(r: usize) { assert_eq!(vec![r; r % 4], [1, 2], "logs differ at {r}"); }
fn e(r: usize) { panic!("stuck for {:?} on {:?} at {:p}", std::time::Duration::from_nanos(7u64.pow(r as u32 % 14)), (0..r % 4).map(|n| (n, r)).collect::<std::collections::HashMap<_, _>>(), &r); }
fn f(r: usize) { std::fs::read(format!("/no/{r}")).expect("the log"); }
fn g(r: usize) { let _ = std::collections::BTreeMap::<usize, u8>::new()[&r]; }
fn main() { let v: Vec<usize> = std::env::args().skip(1).map(|a| a.parse().unwrap()).collect();
  let (run, r) = ([a, b, c, d, e, f, g][v[0]], v[1]); if r % 2 == 0 { run(r) } else { let _ = std::thread::spawn(move || run(r)).join(); } }
"""),
    "a.go": ("go build -gcflags=-l -o g a.go", "./g", 7, """
package main
import ("fmt"; "log"; "os"; "strconv"; "time")
type T struct{ n int }
var r int; var t *T; var m map[int]int
func a() { t.n++ }
func b() { t.n-- }
func c() { _ = make([]int, r%5)[r+5] }
func d() { m[r] = 1 }
func e() { panic(fmt.Errorf("no quorum in %v after %v", make([]int, r%4), time.Duration(r*r*r)*time.Second/7)) }
func f() { log.Panicf("%x: commit %d is past %+v", r, r, T{r}) }
func g() { var v any = r; _ = v.(string) }
func main() { n, _ := strconv.Atoi(os.Args[1]); r, _ = strconv.Atoi(os.Args[2]); run := []func(){a, b, c, d, e, f, g}[n]
  if r%2 == 0 { run() } else { go run(); time.Sleep(time.Second) } }
"""),
}  # fmt: skip

with open(sys.argv[1], "w") as out, tempfile.TemporaryDirectory() as folder:
    os.chdir(folder)
    for name, (build, command, bugs, source) in PROGRAMS.items():
        with open(name, "w") as file:
            file.write(source)
        subprocess.run(build, shell=True, check=True, capture_output=True)
        for bug in range(bugs):
            for seed in range(20):
                report = subprocess.run(
                    [*command.split(), str(bug), str(seed)], check=False, capture_output=True, text=True
                )
                row = {
                    "key": f"{name}-{bug}/{seed}",
                    "parent_key": None,
                    "kind": "crash",
                    "body": report.stderr,
                }
                print(json.dumps(row), file=out)
