"""Crashes programs whose bugs come in look-alike pairs, and wraps each report as logs do: `harder_reports.py OUT.jsonl`.

A key is `BUG/WRAPPING`. Each program takes a bug's number and a seed, which picks the values and the caller.
"""

import json
import os
import random
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor

CC = r"""
#include <cassert>
#include <cstdint>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <stdexcept>
#include <string>
#include <thread>
#include <vector>
int r, shared; volatile char *p; std::mutex m1, m2;
void die(const char *why) { fprintf(stderr, "%s at index %d\n", why, r); abort(); }
template <int N> struct Log { static void get() { std::vector<int> v(r % 5); r = v.at(r + 9); } };
#define PAIR(name, ...) namespace wal { void name() { __VA_ARGS__; } } namespace net { void name() { __VA_ARGS__; } }
PAIR(freed, p = new char[r]; delete[] p; r = *p)
PAIR(at, std::vector<int> v(r % 5); r = v.at(r + 9))
PAIR(stop, abort())
PAIR(check, assert(r < 0))
PAIR(deep, volatile char pad[64]; pad[0] = 1; if (r) { std::string s(20 + r, 'x'); deep(); } pad[1] = 2)
PAIR(leak, for (int n = 0; n < 9; n++) p = (char *)malloc(r); p = 0)
PAIR(add, r += 2147483647)
PAIR(lambda, [&] { p = 0; *p = 1; }())
PAIR(quit, exit(3))
PAIR(big, p = (char *)malloc((1ull << 42) + r); *p = 1)
PAIR(trap, __builtin_trap())
PAIR(overlap, char b[900]; memcpy(b, b + 1, 9 + r))
PAIR(race, std::thread t([] { shared++; }); shared++; t.join())
PAIR(locks, m1.lock(); m2.lock(); m2.unlock(); m1.unlock(); m2.lock(); m1.lock(); m1.unlock(); m2.unlock())
PAIR(unset, int *q = (int *)malloc(8); if (q[1]) puts("x"))
void d1() { die("log has a hole"); } void d2() { die("two leaders"); }
void t1() { throw std::runtime_error("no quorum " + std::to_string(r)); } void t2() { throw std::runtime_error("stale read " + std::to_string(r)); }
void both1() { wal::leak(); net::leak(); } void both2() { wal::add(); r = 5; net::add(); }
#define BOTH(name) wal::name, net::name,
void (*all[])() = {BOTH(freed) BOTH(at) BOTH(stop) BOTH(check) BOTH(deep) BOTH(leak) BOTH(add) BOTH(lambda) BOTH(quit) BOTH(big) BOTH(trap) BOTH(overlap)
  d1, d2, t1, t2, both1, both2, BOTH(race) BOTH(locks) [] { wal::race(); net::locks(); }, BOTH(unset)};
void via(int n) { all[n](); }
void run() { int n = atoi(getenv("BUG")); r = atoi(getenv("SEED")) * 37 + 1; fprintf(stderr, "starting run %d\n", r); r % 2 ? via(n) : all[n](); }
#ifdef FUZZ
extern "C" int LLVMFuzzerTestOneInput(const uint8_t *, size_t size) { if (size > 1) run(); return 0; }
#else
int main() { run(); }
#endif
"""
RS = r"""
use std::{cell::RefCell, collections::*, sync::*};
macro_rules! pair { ($($name:ident($r:ident) $body:block)*) => {
  mod wal { use super::*; $(#[inline(never)] pub fn $name($r: usize) $body)* } mod net { use super::*; $(#[inline(never)] pub fn $name($r: usize) $body)* }
  const PAIRS: &[fn(usize)] = &[$(wal::$name, net::$name),*]; } }
pair! {
  sub(r) { let _ = r - (r + 1); }
  slice(r) { let _ = &"éé"[1 + r % 2 * 2..]; }
  borrow(r) { let c = RefCell::new(r); let _a = c.borrow_mut(); let _b = c.borrow_mut(); }
  equal(r) { assert_eq!(r, r + 1); }
  remove(r) { vec![0; r].remove(r + 2); }
  recv(r) { let (tx, rx) = mpsc::channel::<usize>(); drop((tx, r)); rx.recv().unwrap(); }
  key(r) { let _ = HashMap::<usize, u8>::new()[&r]; }
  never(r) { if r < 99 { unreachable!() } }
  parse(r) { format!("x{r}").parse::<u8>().unwrap(); }
}
fn deep(r: usize) { deep(r + 1); std::hint::black_box(r); }
fn main() -> Result<(), String> { let [n, r] = ["BUG", "SEED"].map(|v| std::env::var(v).unwrap().parse::<usize>().unwrap());
  eprintln!("[INFO] run {r}");
  let more: [fn(usize); 5] = [deep, |r| panic!("invariant violated\nlog matching at {r}"), |r| panic!("invariant violated\nleader completeness at {r}"),
    |r| assert!(r > 99), |r| assert!(r + 1 == 0)];
  let Some(&run) = PAIRS.iter().chain(&more).nth(n) else { return Err(format!("{} {r}", ["no quorum", "stale read"][n % 2])) };
  if r % 2 == 0 { run(r) } else { std::thread::Builder::new().name(format!("worker-{r}")).spawn(move || run(r)).unwrap().join().unwrap(); } Ok(()) }
"""
PY = r"""
import asyncio, concurrent.futures as cf, ctypes, faulthandler, logging, multiprocessing as mp, os, threading, unittest
r = int(os.environ["SEED"]); faulthandler.enable(); logging.basicConfig(level="INFO"); logging.info("run %d", r)
def a1(): None.term
def a2(): None.term
def b1(): ctypes.string_at(0)
def b2(): ctypes.string_at(0)
def c1(): c1b()
def c1b(): c1()
def c2(): c2()
def d1(): unittest.TestCase().assertEqual([r], [r, 1])
def d2(): unittest.TestCase().assertEqual([r], [r, 1])
def e1(): os.abort()
def e2(): os.abort()
def check(name): raise AssertionError(f"invariant violated\n{name} at {r}")
def f1(): check("log matching")
def f2(): check("election safety")
def wrap(f):
    try: f()
    except Exception as e: raise RuntimeError(f"step {r} failed") from e
def g1(): wrap(a1)
def g2(): wrap(lambda: 1 / 0)
def h(n):
    assert n != 1
    assert n != 2
def h1(): h(1)
def h2(): h(2)
run = [a1, a2, b1, b2, c1, c2, d1, d2, e1, e2, f1, f2, g1, g2, h1, h2][int(os.environ["BUG"])]
async def task(): run()
def test_it(): run()
class T(unittest.TestCase):
    def runTest(self): run()
if __name__ == "__main__":
    if os.environ.get("POOL"): mp.Pool(1).apply(run) if r % 2 else cf.ProcessPoolExecutor(1).submit(run).result()
    else: [run, threading.Thread(target=run).start, lambda: asyncio.run(task()), lambda: cf.ThreadPoolExecutor().submit(run).result()][r % 4]()
"""
GO = r"""
package main
import ("fmt"; "log"; "log/slog"; "os"; "sort"; "strconv"; "strings"; "sync"; "time")
var r, shared int
type Log[T any] struct{ all []T }
func (l *Log[T]) Get() T { return l.all[r] }
func (l *Log[T]) Last() T { return l.all[r] }
type E struct{ why string }
func a1() { var m sync.Mutex; m.Unlock() }
func a2() { var m sync.Mutex; m.Unlock() }
func b1() { c := make(chan int); close(c); c <- 1 }
func b2() { c := make(chan int); close(c); c <- 1 }
func c1() { c1b() }
func c1b() { var pad [3]int; shared = pad[r%3]; c1() }
func c2() { c2() }
func d1() { <-make(chan int) }
func d2() { var m sync.Mutex; m.Lock(); m.Lock() }
func e1() { strings.Repeat("x", -r-1) }
func e2() { strings.Repeat("y", -r-1) }
func f1() { defer func() { panic(recover()) }(); a := []int{}; _ = a[r] }
func f2() { defer func() { panic(recover()) }(); a := []int{}; _ = a[r] }
func guard(f func()) { defer func() { panic(fmt.Sprintf("step %d failed", r)) }(); f() }
func again(f func()) { defer func() { if e := recover(); e != nil { panic(e) } }(); f() }
func h1() { go func() { shared++ }(); shared++; time.Sleep(time.Second / 9) }
func h2() { go func() { shared++ }(); shared++; time.Sleep(time.Second / 9) }
func main() { n, _ := strconv.Atoi(os.Getenv("BUG")); r, _ = strconv.Atoi(os.Getenv("SEED")); log.Printf("starting run %d", r)
  run := []func(){a1, a2, b1, b2, c1, c2, d1, d2, e1, e2, f1, f2, func() { new(Log[int]).Get() }, func() { new(Log[string]).Last() },
    func() { guard(b1) }, func() { guard(b2) }, func() { again(func() { var m map[int]int; m[r] = 1 }) }, func() { again(func() { var m map[int]int; m[r] = 2 }) },
    func() { log.Fatalf("no quorum in term %d", r) }, func() { log.Fatalf("stale read at %d", r) },
    func() { slog.Error("no quorum", "term", r) }, func() { slog.Error("stale read", "term", r) }, h1, h2}[n]
  switch r % 3 { case 0: run(); case 1: sort.Slice([]int{1, 2}, func(a, b int) bool { run(); return true })
  default: done := make(chan int); go func() { run(); done <- 1 }(); <-done } }
"""
JAVA = r"""
import java.util.*; import java.util.concurrent.*;
public class A { static int r = Integer.parseInt(System.getenv("SEED"));
  static void a1() { var l = new ArrayList<>(List.of(1, 2, 3)); for (var x : l) l.add(x); } static void a2() { var l = new ArrayList<>(List.of(1, 2, 3)); for (var x : l) l.add(x); }
  static void b1() { b1b(); } static void b1b() { b1(); } static void b2() { b2(); }
  static void c1() { Optional.empty().get(); } static void c2() { Optional.empty().get(); }
  static void d1() { var x = new long[Integer.MAX_VALUE - 9]; } static void d2() { var x = new long[Integer.MAX_VALUE - 9]; }
  static void e1() { List.of(0).forEach(x -> r /= x); } static void e2() { List.of(0).forEach(x -> r /= x); }
  static void check(String name) { throw new AssertionError("invariant violated\n" + name + " at " + r); }
  static class Violation extends RuntimeException { Violation(String why) { super(why); } }
  static void g1() { throw new Violation("term " + r); } static void g2() { throw new Violation("term " + r); }
  public static void main(String[] v) throws Exception {
    Runnable run = new Runnable[] {A::a1, A::a2, A::b1, A::b2, A::c1, A::c2, A::d1, A::d2, A::e1, A::e2, () -> check("log matching"), () -> check("election safety"), A::g1, A::g2}[Integer.parseInt(System.getenv("BUG"))];
    if (r % 2 == 0) java.util.logging.Logger.getGlobal().log(java.util.logging.Level.WARNING, "retrying", new java.io.IOException("reset"));
    switch (r % 4) { case 0 -> run.run(); case 1 -> new Thread(run).start(); case 2 -> Runnable.class.getMethod("run").invoke(run);
      default -> { var task = new FutureTask<>(run, 0); task.run(); task.get(); } } } }
"""
JS = r"""
const r = +process.env.SEED, assert = require('assert'), {EventEmitter} = require('events');
class Violation extends Error { name = 'Violation' }
class Wal { get() { null[r] } put() { null[r] } }
function a1() { assert.deepStrictEqual({term: r}, {term: -1}) }
function a2() { assert.deepStrictEqual({term: r}, {term: -1}) }
function b1() { b1b() } function b1b() { b1() }
function b2() { b2() }
function c1() { throw new Violation(`term ${r}`) }
function c2() { throw new Violation(`term ${r}`) }
function fail(why) { throw why }
function check(name) { throw new Error(`invariant violated\n${name} at ${r}`) }
function e1() { new EventEmitter().emit('error', new Error(`lost ${r}`)) }
function e2() { new EventEmitter().emit('error', new Error(`lost ${r}`)) }
function f1() { assert(r < 0) }
function f2() { Buffer.alloc(2).readInt32BE(r) }
const run = [() => new Wal().get(), () => new Wal().put(), a1, a2, b1, b2, c1, c2, () => fail(`no quorum ${r}`), () => fail(`stale read ${r}`),
  () => check('log matching'), () => check('election safety'), e1, e2, f1, f2][process.env.BUG];
console.error(`starting run ${r}`);
[() => run(), () => setTimeout(run), async () => { await 0; run() }, () => new EventEmitter().on('x', run).emit('x')][r % 4]();
"""
SANITIZED = [*range(16), *range(18, 30)]
ASAN = "ASAN_OPTIONS=handle_abort=1:handle_sigill=1 UBSAN_OPTIONS=print_stacktrace=1"
RAISED = [0, 1, 4, 5, 6, 7, *range(10, 16)]
# The source's file and text, how it is built and run, and its bugs.
PROGRAMS = {
    "gcc": ("a.cc", CC, "g++ -g -w -fsanitize=address,undefined a.cc", f"{ASAN} ./a.out", SANITIZED),
    "clang": ("a.cc", CC, "clang++ -gdwarf-4 -w -fsanitize=address,undefined a.cc", f"{ASAN} ./a.out", SANITIZED),
    "fuzz": ("a.cc", CC, "clang++ -gdwarf-4 -w -DFUZZ -fsanitize=address,fuzzer a.cc", "./a.out -runs=99", [*range(12), *range(14, 29)]),
    "tsan": ("a.cc", CC, "g++ -g -w -fsanitize=thread a.cc", "./a.out", range(30, 35)),
    "msan": ("a.cc", CC, "clang++ -gdwarf-4 -w -fsanitize=memory a.cc", "./a.out", [35, 36]),
    "rust": ("a.rs", RS, "rustc -g --edition 2021 -A warnings a.rs", "RUST_BACKTRACE=$([ $SEED -gt 1 ] && echo full || echo 1) ./a", range(25)),
    "python": ("a.py", PY, "", f"{sys.executable} a.py", range(16)),
    "pool": ("a.py", PY, "", f"POOL=1 {sys.executable} a.py", RAISED),
    "pytest": ("a.py", PY, "", f"{sys.executable} -m pytest -p no:cacheprovider a.py::test_it", range(16)),
    "unittest": ("a.py", PY, "", f"{sys.executable} -m unittest a.T", RAISED),
    "go": ("a.go", GO, "go build -gcflags=-l a.go", "./a", range(22)),
    "gorace": ("a.go", GO, "CC=gcc CGO_ENABLED=1 go build -race a.go", "./a", [22, 23]),
    "java": ("A.java", JAVA, "javac A.java", "java -Xmx64m -XX:+UseSerialGC A", range(14)),
    "node": ("a.js", JS, "", "node a.js", range(16)),
}  # fmt: skip


def prefixed(prefix):
    return lambda body: "".join(prefix(random.randrange(10, 60)) + line for line in body.splitlines(True))


WRAPPINGS = {
    "plain": lambda body: body,
    "time": prefixed(lambda n: f"2027-01-08T02:14:{n}.{n**3}Z "),
    "compose": prefixed(lambda n: "sim-1  | "),
    "syslog": prefixed(lambda n: f"Jan 08 02:14:{n} runner sim[41]: "),
    "cri": prefixed(lambda n: f"2027-01-08T02:14:{n}.{n**3}Z stderr F "),
    "uptime": prefixed(lambda n: f"[{n**3 / 999:12.6f}] "),
    "logger": prefixed(lambda n: f"2027-01-08 02:14:{n},{n}1 INFO [worker-{n}] "),
    "kubectl": prefixed(lambda n: "[pod/sim-7d9f8b6c5-x2k4q/sim] "),
    "field": lambda body: json.dumps({"seed": random.randrange(999), "stderr": body}),
    "docker": lambda body: "".join(
        json.dumps({"log": line, "stream": "stderr", "time": "2027-01-08T02:14:07Z"}) + "\n" for line in body.splitlines(True)
    ),
}  # fmt: skip


def reports(name):
    file, source, build, command, bugs = PROGRAMS[name]
    with tempfile.TemporaryDirectory() as folder:
        with open(f"{folder}/{file}", "w") as out:
            out.write(source)
        subprocess.run(build, shell=True, check=True, cwd=folder)
        for bug, seed in ((bug, seed) for bug in bugs for seed in range(4)):
            env = {**os.environ, "BUG": str(bug), "SEED": str(seed)}
            ran = subprocess.run(
                f"exec env {command} 2>&1", shell=True, check=False, capture_output=True, cwd=folder, env=env
            )
            for wrapping, wrap in WRAPPINGS.items():
                yield {"key": f"{name}-{bug}/{wrapping}", "body": wrap(ran.stdout.decode(errors="replace"))}


with open(sys.argv[1], "w") as out, ThreadPoolExecutor(4) as pool:
    for rows in pool.map(lambda name: list(reports(name)), PROGRAMS):
        out.writelines(json.dumps(row) + "\n" for row in rows)
