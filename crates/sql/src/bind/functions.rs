//! The functions that a query may call. The guide lists the same, and a test compares each with DuckDB's.
//!
//! None makes a value of any size from a number, as `repeat` and `range` do. DataFusion does not count that memory.

use datafusion::execution::SessionState;

const FUNCTIONS: &str = "
    arrow_typeof coalesce get_field greatest ifnull least named_struct nullif nvl nvl2 struct

    abs acos acosh asin asinh atan atan2 atanh cbrt ceil cos cosh cot degrees exp factorial floor gcd isnan iszero
    lcm ln log log10 log2 nanvl pi pow power radians random round signum sin sinh sqrt tan tanh trunc

    ascii bit_length btrim char_length character_length chr concat concat_ws contains decode encode ends_with
    find_in_set initcap instr left length levenshtein lower ltrim octet_length regexp_count regexp_instr
    regexp_like regexp_match regexp_replace replace reverse right rtrim split_part starts_with strpos substr
    substr_index substring substring_index to_hex translate trim upper uuid

    current_date current_timestamp date_bin date_format date_part date_trunc from_unixtime make_date make_time now
    to_char to_date to_local_time to_timestamp to_timestamp_micros to_timestamp_millis to_timestamp_nanos
    to_timestamp_seconds to_unixtime

    array_any_value array_append array_cat array_compact array_concat array_contains array_distinct array_element
    array_except array_has array_has_all array_has_any array_intersect array_join array_length array_max array_min
    array_pop_back array_pop_front array_position array_positions array_prepend array_remove array_remove_all
    array_replace array_replace_all array_reverse array_slice array_sort array_to_string array_union cardinality
    empty flatten make_array string_to_array unnest

    any_value approx_distinct approx_median approx_percentile_cont array_agg avg bit_and bit_or bit_xor bool_and
    bool_or corr count covar_pop covar_samp grouping max mean median min percentile_cont quantile_cont
    regr_intercept regr_r2 regr_slope stddev stddev_pop stddev_samp string_agg sum var var_pop var_samp

    cume_dist dense_rank first_value lag last_value lead nth_value ntile percent_rank rank row_number
";

/// DataFusion gives their results as unsigned numbers.
pub const COUNTING: [&str; 8] = [
    "approx_distinct",
    "array_length",
    "array_position",
    "cardinality",
    "dense_rank",
    "ntile",
    "rank",
    "row_number",
];

/// They take `IGNORE NULLS`.
pub const SKIPPING_NULLS: [&str; 6] = ["array_agg", "first_value", "lag", "last_value", "lead", "nth_value"];

/// Their values may depend on the order in which rows come. A sum of floats does in its last digits.
const UNSTEADY: &str = "
    any_value approx_median approx_percentile_cont array_agg avg corr covar_pop covar_samp first_value lag last_value
    lead mean nth_value ntile random regr_intercept regr_r2 regr_slope row_number stddev stddev_pop stddev_samp
    string_agg sum uuid var var_pop var_samp
";

/// They take an `ORDER BY`, or `WITHIN GROUP`.
pub const ORDERING: [&str; 6] =
    ["approx_percentile_cont", "array_agg", "first_value", "last_value", "percentile_cont", "string_agg"];

/// The function's own name. It may have others, as `array_sort` has `list_sort`.
pub fn named(name: &str, session: &SessionState) -> Option<&'static str> {
    let scalar = session.scalar_functions().get(name).map(|function| function.name());
    let own = scalar.or(session.aggregate_functions().get(name).map(|function| function.name()));
    FUNCTIONS.split_whitespace().find(|known| *known == own.unwrap_or(name))
}

/// Whether the same rows always give the same value.
pub fn is_steady(name: &str) -> bool {
    UNSTEADY.split_whitespace().all(|unsteady| unsteady != name)
}

pub fn no_such(name: &str) -> String {
    let nearest = FUNCTIONS.split_whitespace().min_by_key(|known| strsim::levenshtein(known, name));
    match nearest.filter(|nearest| strsim::levenshtein(nearest, name) <= 2) {
        Some(nearest) => format!("Invalid function '{name}'. Did you mean '{nearest}'?"),
        None => format!("Invalid function '{name}'. The guide to SQL lists those that there are"),
    }
}
