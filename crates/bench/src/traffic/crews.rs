//! Divides a phase's writers into crews, each of one speed and one lifetime. A crew forks only from the history
//! and from its own nodes, so no writer waits for a slower one.

use std::ops::Range;

use rootline_protocol::limits::STREAM_BATCHES_IN_FLIGHT;

use super::Pace;

/// The speeds of uneven writers, over their mean.
pub const UNEVEN_SPEEDS: [f64; 4] = [0.1, 0.3, 0.9, 2.7];

/// A writer has this long's batches in flight at most. Each takes a connection, and a process has only so many.
const IN_FLIGHT_S: f64 = 0.75;

#[derive(Clone, Debug, PartialEq)]
pub struct Crew {
    /// Their numbers in the phase. A writer that restarts keeps its number.
    pub writers: Range<usize>,
    pub pace: Pace,
    /// From one of a writer's batches to the next.
    pub interval_s: f64,
    /// Seconds from the start of the phase.
    pub life_s: Range<f64>,
    /// They connect and open their streams only as their life begins, all at once, and stay in step.
    pub is_sudden: bool,
    /// When their life ends they do not wait for their batches in flight.
    pub gives_up: bool,
}

impl Crew {
    /// So many writers that work throughout the phase.
    pub fn of(writers: usize, pace: Pace, interval_s: f64) -> Crew {
        Crew {
            writers: 0..writers,
            pace,
            interval_s,
            life_s: 0.0..f64::INFINITY,
            is_sudden: false,
            gives_up: false,
        }
    }

    /// For each writer.
    pub fn in_flight(&self) -> usize {
        STREAM_BATCHES_IN_FLIGHT.min((IN_FLIGHT_S / self.interval_s).ceil() as usize)
    }

    /// The same writers and about the same rate, at [`UNEVEN_SPEEDS`].
    pub fn uneven(self) -> Vec<Crew> {
        let Pace::Steady(mean) = self.pace else { return vec![self] };
        let edge = |number| self.writers.start + self.writers.len() * number / UNEVEN_SPEEDS.len();
        let crew = |(number, speed)| Crew {
            writers: edge(number)..edge(number + 1),
            pace: Pace::Steady(mean * speed),
            ..self.clone()
        };
        UNEVEN_SPEEDS.into_iter().enumerate().map(crew).collect()
    }

    /// The lives of writers that restart every so often until `end_s`.
    pub fn restarting(self, every_s: f64, end_s: f64) -> impl Iterator<Item = Crew> {
        let lives = (end_s / every_s).ceil() as u32;
        (1..=lives).map(move |life| {
            let until = if life == lives { self.life_s.end } else { f64::from(life) * every_s };
            Crew { life_s: f64::from(life - 1) * every_s..until, is_sudden: life > 1, ..self.clone() }
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn uneven_writers_keep_their_number_and_their_rate() {
        let crews = Crew::of(4000, Pace::Steady(375.0), 0.25).uneven();
        assert!(crews.iter().flat_map(|crew| crew.writers.clone()).eq(0..4000));
        let rate = |crew: &Crew| match crew.pace {
            Pace::Steady(each) => each * crew.writers.len() as f64,
            Pace::FlatOut => f64::NAN,
        };
        assert_eq!(crews.iter().map(rate).sum::<f64>().round(), 1.5e6);
    }

    #[test]
    fn lives_follow_one_another_and_the_last_has_no_end() {
        let lives = Crew::of(1, Pace::FlatOut, 0.25).restarting(15.0, 40.0).map(|crew| crew.life_s);
        assert_eq!(Vec::from_iter(lives), [0.0..15.0, 15.0..30.0, 30.0..f64::INFINITY]);
    }
}
