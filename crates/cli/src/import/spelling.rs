//! How other programs spell numbers, times and missing values.

use anyhow::{Context, Result, bail, ensure};
use arrow_array::types::Decimal128Type;
use arrow_cast::parse::{parse_decimal, string_to_datetime};
use chrono::Utc;

use super::Options;
use super::guesses::Guess;

/// From here on, a 64-bit float cannot tell neighbouring integers apart.
const EXACT_FLOATS: f64 = (1u64 << 53) as f64;

/// As databases and data frames write a missing value.
pub fn is_null_word(text: &str) -> bool {
    ["null", "none", "na", "<na>", "n/a", "nan", "nat", "\\n"]
        .iter()
        .any(|word| text.eq_ignore_ascii_case(word))
}

/// The whole number that was written as a float, such as `12.0` or `1e+05`. Fails if it may have been rounded.
pub fn whole_float(text: &str, options: &Options) -> Result<Option<i64>> {
    // A hash such as `12e3` has neither.
    if text.contains(['.', '+']) { whole_number(text, options) } else { Ok(None) }
}

/// The same for text that is known to be a number. An integer is left as it is written.
pub fn whole_number(text: &str, options: &Options) -> Result<Option<i64>> {
    const PLACES: i8 = 18;
    let is_integer = text.trim_start_matches(['+', '-']).bytes().all(|byte| byte.is_ascii_digit());
    // Parsing may round it away.
    let has_fraction = !text.contains(['e', 'E'])
        && text.split_once('.').is_some_and(|(_, rest)| rest.contains(|c| c != '0'));
    let number = text.parse().ok().filter(|number: &f64| number.fract() == 0.0 || number.is_infinite());
    let Some(number) = number.filter(|_| !is_integer && !has_fraction) else { return Ok(None) };
    ensure!(
        number.abs() < EXACT_FLOATS,
        "{text} was written as a float, and may have lost digits; write the column as integers or text"
    );
    if !options.exact_numbers && is_shortened(text) {
        let doubt = || {
            format!(
                "{text} does not show all its places, so it may have lost digits; write the column as integers, or add \
                 --exact-numbers if the places that it leaves out are zeros"
            )
        };
        // R writes 100000 as `1e+05`, and no usual format rounds to one digit but a spreadsheet's `2E+09`.
        ensure!(text.trim_start_matches('-').find('e') == Some(1), doubt());
        options.guesses.note(Guess::OneDigit, doubt);
    }
    let exact = parse_decimal::<Decimal128Type>(text, 38, PLACES).ok();
    Ok((exact == Some(number as i128 * 10i128.pow(PLACES as u32))).then_some(number as i64))
}

/// Whether it leaves out places, which may have been zeros or may have been rounded away.
fn is_shortened(text: &str) -> bool {
    let Some((mantissa, exponent)) = text.split_once(['e', 'E']) else { return false };
    let places = mantissa.split_once('.').map_or(0, |(_, fraction)| fraction.len());
    exponent.parse().is_ok_and(|exponent: usize| places < exponent)
}

/// Without a unit, a time is a whole number. With one, it is a date or a number of seconds.
pub fn time(text: &str, options: &Options) -> Result<Option<i64>> {
    let unit = options.time_unit;
    if let (Ok(time), None) = (text.parse(), unit) {
        return Ok(Some(time));
    }
    if text.is_empty() || is_null_word(text) {
        return Ok(None);
    }
    let whole = whole_float(text, options)?;
    // In much of the world, 20.000 is twenty thousand.
    let may_be_thousands =
        text.ends_with(".000") && whole.is_some_and(|whole| (1..1000).contains(&whole.abs()));
    if whole.is_some() && unit.is_none() && !may_be_thousands {
        return Ok(whole);
    }
    let places = unit.map_or(0, |unit| unit as i8);
    let seconds = string_to_datetime(&Utc, text).map_or_else(
        |_| text.to_owned(),
        |date| {
            let nanos =
                i128::from(date.timestamp()) * 1_000_000_000 + i128::from(date.timestamp_subsec_nanos());
            format!("{nanos}e-9")
        },
    );
    let Ok(ticks) = parse_decimal::<Decimal128Type>(&seconds, 38, places) else {
        bail!("the time {text:?} is neither a plain number nor a date such as 2026-03-01T10:00:00Z");
    };
    let advice = if unit.is_some() { " in this unit; give a coarser --time-unit" } else { "" };
    let time =
        i64::try_from(ticks).ok().with_context(|| format!("the time {text:?} is past 64 bits{advice}"))?;
    ensure!(
        unit.is_some(),
        "the time {text:?} is not a plain integer; to store dates or seconds, add --time-unit s, ms, us or ns"
    );
    Ok(Some(time))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::import::options::TimeUnit;

    fn whole_float(text: &str) -> Result<Option<i64>> {
        super::whole_float(text, &Options::default())
    }

    fn time(text: &str, time_unit: Option<TimeUnit>) -> Result<Option<i64>> {
        super::time(text, &Options { time_unit, ..Options::default() })
    }

    #[test]
    fn a_float_is_whole_only_if_no_digit_was_lost() {
        let exact = [
            ("12.0", 12),
            ("-1.00", -1),
            ("1e+05", 100_000),
            ("1.700E+03", 1700),
            ("1.772360000123456e+15", 1_772_360_000_123_456),
        ];
        for (text, number) in exact {
            assert_eq!(whole_float(text).unwrap(), Some(number), "{text}");
        }
        for other in ["007", "12e3", "1.5", "1.2.0", "e4+", "."] {
            assert_eq!(whole_float(other).unwrap(), None, "{other}");
        }
        let shortened = [
            "1.78E+09",
            "2E+09",
            "-1.2e+07",
            "1.77236000012e+12",
            "1.7723601E9",
            "1.23e+05",
            "1.7724e+09",
            "1.77236e+09",
            "1.772361e+09",
            "1.77236000012346e+15",
            "1.7723600001235e+15",
        ];
        for rounded in shortened.into_iter().chain(["9007199254740992.0", "1.15292150460685e+18"]) {
            assert!(whole_float(rounded).is_err(), "{rounded}");
        }
    }

    #[test]
    fn dates_and_seconds_are_stored_in_the_unit() {
        let cases = [
            ("17", 17_000),
            ("0.30000000000000004", 300),
            ("-2.5", -2500),
            ("1970-01-02", 86_400_000),
            ("1970-01-01T01:00:01.5+01:00", 1500),
            ("1969-12-31 23:59:59.25+00", -750),
            ("9999-12-31 00:00:00", 253_402_214_400_000),
        ];
        for (text, millis) in cases {
            assert_eq!(time(text, Some(TimeUnit::Ms)).unwrap(), Some(millis), "{text}");
        }
        let refusal = |text, unit| time(text, unit).unwrap_err().to_string();
        assert!(refusal("9999-12-31", Some(TimeUnit::Ns)).contains("coarser"));
        assert!(refusal("9223372036854775808", None).contains("64 bits"));
        assert!(refusal("20.000", None).contains("--time-unit"));
        assert!(refusal("01/02/2026", Some(TimeUnit::S)).contains("neither"));
    }
}
