r"""The expressions that a query may have, by the type of their value.

`{i}` stands for an expression of the type `i`, and `{=i}` for the one before it again. `«ours¦theirs»` is
spelled in one way for Rootline, and in the other for DuckDB.

| type | values |
|---|---|
| `i` | small whole numbers |
| `u` | ids, which pass 2^53 |
| `f` | floats that are multiples of 1/4, so that their sums are exact |
| `n` | floats that are mostly infinite or NaN |
| `d` | decimals with two places |
| `s` | text |
| `b` | booleans |
| `t` | timestamps |
| `l` | lists of whole numbers, without nulls in them |
| `r` | floats that may differ in their last digits. They are only shown |

Capital letters are constants: `N` is from 1 to 3, `P` a pattern of LIKE, `R` a regular expression, `W` a word,
`J` a field's name, `K` a kind, `U` an id and `C` a comparison.
"""

# ruff: noqa: E501

import re


def forms(text: str) -> list[str]:
    return [form for line in text.splitlines() for form in re.split(r" {3,}", line.strip()) if form]


#: Where `x` is any type but `l` and `r`.
OF_ANY = forms("""
    coalesce({x}, {x})   coalesce({x}, {x}, {x})   ifnull({x}, {x})   «nvl¦coalesce»({x}, {x})
    nullif({x}, {x})   nvl2({s}, {x}, {x})   greatest({x}, {x})   least({x}, {x})
    CASE WHEN {b} THEN {x} END   CASE WHEN {b} THEN {x} ELSE {x} END
    CASE WHEN {b} THEN {x} WHEN {b} THEN {x} ELSE {x} END   CASE {i} WHEN 1 THEN {x} WHEN {i} THEN {x} END
    «named_struct('a', {x})['a']¦{=x}»   «get_field(named_struct('a', 1, 'b', {x}), 'b')¦{=x}»
    «struct({x})['c0']¦{=x}»
""")

CONDITIONS = forms("""
    ({x} {C} {x})   ({x} {C} {x})   ({x} = {x})   ({x} IS NULL)   ({x} IS NOT NULL)
    ({x} IS DISTINCT FROM {x})   ({x} IS NOT DISTINCT FROM {x})   ({x} «<=>¦IS NOT DISTINCT FROM» {x})
    ({x} IN ({x}, {x}))   ({x} NOT IN ({x}, {x}))   ({x} IN ({X}, {X}, {X}, {X}, {X}))   ({x} NOT IN ({X}))
    ({x} NOT IN ({X}, {X}, {X}, {X}))   ({x} BETWEEN {x} AND {x})   ({x} NOT BETWEEN {x} AND {x})
    ({x} = {X})   ({X} {C} {x})   ({b} AND {b})   ({b} OR {b})   ({b} AND {b} OR {b})   (NOT {b})
""")

VALUES = {
    "i": forms("""
        ({i} + {i})   ({i} - {i})   ({i} * {N})   ({i} / {N})   ({i} % {N})   (- {i})   (+ {i})
        ({i} + {i} * {N})   (({i} + {i}) * {N})   ({i} - ({i} - {i}))   abs({i})   gcd({i}, {i})   lcm({i}, {N})
        ({i} & {i})   ({i} | {i})   «(({i}) XOR ({i}))¦xor({=i:2}, {=i})»   (abs({i}) << {N})   ({i} >> {N})
        factorial(abs({i}::int % 5))::bigint   «signum¦sign»({i})::bigint   {b}::int::bigint
        floor({f})::bigint   ceil({f})::bigint   round({f})::bigint   trunc({f})::bigint   round({d})::bigint
        CAST({i} AS integer)::bigint   ({i} % 100)::smallint::bigint   ({i} % 100)::tinyint::bigint
        «try_cast({s}->>'ms' AS bigint)¦member({=s}, 'ms')::bigint»   ({u} % 7)::bigint   ({u} / 1000 % 10)::bigint
        (({u}«¦::hugeint» - {u}) % 5)::bigint   (({u} + 1) % 4)::bigint   ({u} / 4 - {=u} / 4)::bigint
        length({s})   char_length({s})   character_length({s})   «octet_length¦strlen»({s})   bit_length({s})
        ascii({s})   strpos({s}, {W})   instr({s}, {W})   position({W} IN {s})   levenshtein({i}::text, '12')
        «regexp_count({s}, 'a|b')¦len(regexp_extract_all({=s}, 'a|b'))»   «regexp_instr¦strpos»({s}, 'ab')
        «find_in_set({i}::text, '1,2,0')¦CASE WHEN {=i} IS NOT NULL THEN coalesce(list_position([1,2,0], {=i}), 0) END»
        extract(year FROM {t})::bigint   extract(minute FROM {t})::bigint   date_part('hour', {t})::bigint
        («to_unixtime¦epoch»({t})::bigint % 1000)   «cardinality¦len»({l})   array_length({l})
        «list_length¦len»({l})   {l}[{N}]   «array_element¦list_extract»({l}, -1)   array_position({l}, {N})
        «array_min¦list_min»({l})   «array_max¦list_max»({l})   «array_any_value¦list_any_value»({l})
        «array_positions({l}, 1)[1]::bigint¦list_position({=l}, 1)»
    """),
    "u": forms("""
        {u}::«bigint unsigned¦ubigint»   {u}::text::«bigint unsigned¦ubigint»
        «ifnull({u}, 0)::bigint unsigned¦ifnull({=u}, 0)::ubigint»   ({u} + 1)::«bigint unsigned¦ubigint»
    """),
    "f": forms("""
        {i}::double   ({i} / 4«.0¦::double»)   ({i} * 0.5«¦::double»)   ({f} + {f})   ({f} - {i})   (- {f})
        abs({f})   ({f} * {N})   {i}::real::double   {i}::float::double   floor({f})   round({f}, 2)
        «nanvl({f}, 0.0)¦{=f}»   «({s}->>'ms')::double precision¦member({=s}, 'ms')::double»
    """),
    "n": forms("""
        «({f} / 0.0)¦({=f} * 'inf'::double)»   ({f} * 'inf'::double)   (- {n})   ({n} + {n})   ({n} - {n})   ({n} * 0)
        «acos(abs({f}) + 2)¦({=f} * 'nan'::double)»   {n}::real::double   coalesce({n}, {f})
    """),
    "d": forms("""
        ({i} % 1000)::decimal(12, 2)   ({i} % 1000 + 1234567.89)::decimal(12, 2)   {f}::numeric(12, 2)
        ({d} + {d})::decimal(12, 2)   ({d} - {i})::decimal(12, 2)   try_cast({i} AS decimal(3, 2))::decimal(12, 2)
        abs({d})   ({d} * {N})::decimal(12, 2)
    """),
    "s": forms(r"""
        ({s} || {s})   ({s} || {i})   ('n' || {i} + 1)   concat({s}, {s})   concat({s}, '-', {i})
        concat_ws('/', {s}, {s})   lower({s})   upper(replace({s}, 'ß', ''))   reverse({i}::text)
        substr({s}, {N})   substr({s}, {N}, 2)   substring({s} FROM {N} FOR 2)   substring({s}, 2, {N})
        left({s}, {N})   right({s}, {N})   left({s}, -1)   trim({s})   ltrim({s}, 'la')   rtrim({s})
        «btrim¦trim»({s}, 'a{{')   trim(BOTH 'l' FROM {s})   trim(LEADING 'a' FROM {s})   replace({s}, {W}, '_')
        translate({s}, 'ab', 'X')   coalesce(split_part({s}, ' ', {N}), '')   chr(65 + abs({i}::int % 26))
        «substr_index({s}, ' ', 1)¦string_split({=s}, ' ')[1]»   «substring_index({s}, ' ', -1)¦string_split({=s}, ' ')[-1]»
        «overlay('abcd' || {s} PLACING 'x' FROM 2 FOR 2)¦('axd' || {=s})»   «initcap('ab ' || {i})¦('Ab ' || {=i})»
        lower(to_hex(abs({i})))   {i}::text   CAST({i} AS varchar)   {u}::text   {b}::text   {d}::text
        regexp_replace({s}, 'a|b', '#')   regexp_replace({s}, '[0-9]+', '', 'g')
        «regexp_match({s}, '([a-z]+) ')[1]¦nullif(regexp_extract({=s}, '([a-z]+) ', 1), '')»
        «({s}->>{J})¦member({=s}, {=J})»   «({s}->>'type')¦member({=s}, 'type')»
        «({s}->'link'->>0)¦member(member({=s}, 'link'), '0')»
        «({s}->>'type' || '!')¦(member({=s}, 'type') || '!')»
        «({s}->>'type' || ' ' || {=s}->>'ms')¦(member({=s}, 'type') || ' ' || member({=s}, 'ms'))»
        «to_char({t}, '%Y-%m-%d %H:%M')¦strftime({=t}, '%Y-%m-%d %H:%M')»   «date_format¦strftime»({t}, '%d')
        {t}::date::text   array_to_string(array_append({l}, 1), ',')   «array_join¦array_to_string»(array_append({l}, 2), '')
        «arrow_typeof({s} IS NULL)¦'Boolean'»   «string_to_array¦string_split»({s} || '.', ' ')[1]
        «E'a\nb'¦('a' || chr(10) || 'b')»   $$o'k$$
    """),
    "b": forms(r"""
        ({s} LIKE {P}«¦ ESCAPE '\'»)   ({s} NOT LIKE {P}«¦ ESCAPE '\'»)   ({s} ILIKE {P}«¦ ESCAPE '\'»)
        ({s} LIKE 'a\%%' ESCAPE '\')   ({s} ~~ 'l%')   ({s} !~~ '%a%')   ({s} ~~* 'A%')   ({s} !~~* '%B%')
        «({s} ~ {R})¦regexp_matches({=s}, {=R})»   «({s} !~ {R})¦(NOT regexp_matches({=s}, {=R}))»
        «({s} ~* {R})¦regexp_matches({=s}, {=R}, 'i')»   «({s} !~* {R})¦(NOT regexp_matches({=s}, {=R}, 'i'))»
        «regexp_like¦regexp_matches»({s}, {R})   «regexp_like¦regexp_matches»({s}, {R}, 'i')
        ({s} SIMILAR TO «'(log|pass)%'¦'(?s)(log|pass).*'»)   ({s} NOT SIMILAR TO «'a_c'¦'a.c'»)
        starts_with({s}, {W})   ends_with({s}, {W})   contains({s}, {W})   ({s} = {K})   ({s} IN ({K}, {K}))
        ({b} IS TRUE)   ({b} IS NOT TRUE)   ({b} IS FALSE)   ({b} IS NOT FALSE)   ({b} IS UNKNOWN)
        ({b} IS NOT UNKNOWN)   isnan({f})   «iszero({f})¦({=f} = 0)»   ({i} {C} {f})   ({i} {C} 1.5)   ({i} {C} {d})
        ({n} {C} {n})   ({n} {C} {f})   ({n} {C} {i})   ({n} IN ({n}, {f}))   (greatest({n}, {f}) {C} {n})
        (least({n}, {n}) {C} {f})   (array_sort([coalesce({n}, 0), 1, coalesce({n}, 0)])[1] {C} {f})   ({f} BETWEEN {n} AND {n})
        ({d}«¦::double» {C} {d}::double + 1e-20)   ({d}«¦::double» {C} {f} / 3)   ({d}«¦::double» {C} {n})
        (greatest({d}«¦::double», 1e-20) > 0)   (CASE WHEN {b} THEN {d}«¦::double» ELSE {f} / 3 END = {=f} / 3)
        («array_max¦list_max»([{d}«¦::double», 1e-20]) > 0)   (nullif({d}«¦::double», 1e-20) IS NULL)
        ({u} {C} ({=u}::double)«¦::hugeint»)   ({i} + 9007199254740992 {C} (({i} + 9007199254740992)::double)«¦::hugeint»)
        ({u} IN (({=u}::double)«¦::hugeint», 1))   ({i} + 16777216 {C} (({i} + 16777216)::real)«¦::bigint»)
        ({d} {C} 1234570.89)   ({d} {C} {f})   ({u} {C} {U}«.0¦»)   ({u} = '{U}')   ({u} {C} {i})   ({u} > 0.5)
        (ifnull({u}, 0) = {U})   ({u} + 1 = {u})   (try_cast({i} AS decimal(2, 1)) > 4::decimal(2, 1))
        «(({i}, {s}) = ({i}, {s}))¦({=i:2} = {=i} AND {=s:2} = {=s})»
        «(({i}, {i}) < (3, 1))¦({=i:2} < 3 OR {=i:2} = 3 AND {=i} < 1)»
        «(({i}, {s}) IN ((1, 'log'), (2, 'fault')))¦({=i} = 1 AND {=s} = 'log' OR {=i} = 2 AND {=s} = 'fault')»
        ({t} < «now()¦now()::timestamp»)   ({t} < «current_timestamp¦now()::timestamp»)   ({t}::date < current_date)
        ({t} {C} '2020-01-02')   ({t} AT TIME ZONE 'UTC' IS NULL)   (random() < 2)   (length(uuid()::text) = 36)
        ({t}::time < make_time(12, {N}, 0)::time)   «(to_local_time({t}) = {=t})¦({=t} = {=t})»   ({i} <> ALL({l}))
        ({t}::time < TIME '12:00:00')   «({s}::bytea = X'6c6f67')¦({=s} = 'log')»
        array_has({l}, {N})   array_contains({l}, {N})   array_has_any({l}, [1, 2])   array_has_all({l}, [1])
        ({l} @> [1])   ([2] <@ {l})   «empty({l})¦(len({=l}) = 0)»   ({i} = ANY({l}))
    """),
    "t": forms("""
        «to_timestamp(1577836800 + {i} % 1000 * 3000)¦make_timestamp((1577836800 + {=i}::bigint % 1000 * 3000) * 1000000)»
        «to_timestamp_seconds({i})::timestamp¦make_timestamp({=i}::bigint * 1000000)»
        «from_unixtime({i})::timestamp¦make_timestamp({=i}::bigint * 1000000)»
        «to_timestamp_millis({i} * 1000)::timestamp¦make_timestamp({=i}::bigint * 1000000)»
        «to_timestamp_micros({i} * 1000000)::timestamp¦make_timestamp({=i}::bigint * 1000000)»
        «to_timestamp_nanos({i} % 1000 * 1000000000)¦make_timestamp({=i}::bigint % 1000 * 1000000)»
        date_trunc('day', {t})::timestamp   date_trunc('hour', {t})   ({t} + INTERVAL '1 day')
        ({t} - INTERVAL '90' MINUTE)   «date_bin¦time_bucket»(INTERVAL '15 minutes', {t})   {t}::date::timestamp
        make_date(2020, {N}, 2)::timestamp   «to_date¦date»('2020-01-0' || {N})::timestamp   DATE '2020-01-03'::timestamp
    """),
    "l": forms("""
        [coalesce({i}, 0), {N}, 1]   «make_array¦list_value»(coalesce({i}, 2))   ARRAY[{N}, coalesce({i}, 1)]
        array_append({l}, {N})   array_prepend({N}, {l})   array_concat({l}, {l})   array_cat({l}, [1])
        ({l} || {l})   array_sort({l})   list_sort({l})   array_reverse({l})   array_sort(array_distinct({l}))
        array_slice({l}, 1, {N})   {l}[2:3]   array_pop_back({l})   array_pop_front({l})   flatten([{l}, [3]])
        array_sort(array_intersect({l}, [1, 2]))   array_sort(«array_union({l}, [1])¦list_distinct({=l} || [1])»)
        array_sort(«array_except({l}, [1])¦list_distinct(list_filter({=l}, lambda x: x <> 1))»)
        «array_remove_all({l}, 1)¦list_filter({=l}, lambda x: x <> 1)»   «array_remove(array_prepend(9, {l}), 9)¦{=l}»
        «array_replace_all({l}, 1, 5)¦list_transform({=l}, lambda x: if(x = 1, 5, x))»   ({l}::bigint[])
        «array_compact(array_append({l}, NULL))¦{=l}»   «array_replace(array_prepend(9, {l}), 9, 1)¦array_prepend(1, {=l})»
    """),
    "r": forms("""
        sqrt(abs({i}))   cbrt({f})   exp({i} % 5)   ln(abs({i}) + 1)   log(abs({f}) + 1)   log(2, abs({i}) + 1)
        log2(abs({i}) + 1)   log10(abs({i}) + 1)   power({i} % 50, 2)::double   pow({f}, {N})   (pi() * {i})
        sin({i})   cos({f})   tan({i})   cot(abs({i}) + 1)   asin({i} % 2)   acos({i} % 2)   atan({f})
        acosh(abs({i}) + 1)   asinh({f})   atanh({i} % 2 * 0.5)
        atan2({i}, 2)   sinh({i} % 3)   cosh({i} % 3)   tanh({f})   degrees({f})   radians({i})   ({f} / 3)
        ({i} * 100.0«¦::double» / nullif({i}, 0))   {u}::double   {d}::double   round({f} / 7, 3)
    """),
}

#: Those of `x` serve each type.
AGGREGATES = {
    "x": forms("min({x})   max({x})"),
    "i": forms("""
        count(*)   count(*)   count(1)   count({y})   sum({i})
        sum(CASE WHEN {b} THEN 1 ELSE 0 END)
    """),
    "f": forms("sum({f})"),
    "d": forms("sum({d})"),
    "b": forms("bool_and({b})   bool_or({b})"),
    "r": forms("""
        avg({i})   mean({f})   stddev({i})   stddev_pop({f})   stddev_samp({i})   «var¦var_samp»({i})
        var_pop({i})   var_samp({f})   covar_pop({i}, {f})   covar_samp({i}, {i})   median({f})   median({i})
    """),
}

#: No window takes these.
GROUP_AGGREGATES = {
    "x": forms("""
        «first_value¦first»({x} ORDER BY {=x} DESC NULLS LAST)   «last_value¦last»({x} ORDER BY {y}, {=x})
        «first_value¦first»({x} ORDER BY {y} DESC, {=x})
        array_agg({x} ORDER BY {=x})[1]   min(DISTINCT {x})
    """),
    "i": forms("""
        bit_and({i})   bit_or({i})   bit_xor({i})
        count(DISTINCT {y})   count(DISTINCT {y})   sum(DISTINCT {i})   count(DISTINCT ({i}, {s}))
        «approx_distinct({i} % 3)¦count(DISTINCT {=i} % 3)»   any_value({i} * 0)   (sum({i}) / nullif(count(*), 0))
        (sum({i}) + sum({=i}::double)::bigint)   (sum(({i} + 1) * 2) - sum({=i} + 1 * 2))
    """),
    "s": forms("""
        string_agg({s}, ',' ORDER BY {=s})   string_agg(DISTINCT {s}, '|' ORDER BY {=s})
        string_agg({s}, '' ORDER BY {i} DESC, {=s})
    """),
    "l": forms("coalesce(array_agg(coalesce({i}, 0) ORDER BY coalesce({=i}, 0)), [7])"),
    "r": forms("""
        percentile_cont(0.25) WITHIN GROUP (ORDER BY {f})   quantile_cont({f}, 0.5)   avg(DISTINCT {i})
        «approx_median¦median»({f} * 0 + 1)   «approx_percentile_cont¦percentile_cont»(0.5) WITHIN GROUP (ORDER BY {f} * 0 + 2)
        CASE WHEN min({i}) < max({=i}) THEN corr({=i}, {=i} * 2) END
        CASE WHEN min({i}) < max({=i}) THEN regr_slope({=i} * 2, {=i}) + regr_intercept({=i} + 1, {=i}) END
        CASE WHEN min({i}) < max({=i}) THEN regr_r2({=i} * 2, {=i}) END
    """),
}

#: Their values do not depend on the order of rows that tie.
RANKS = {
    "i": forms("rank()   dense_rank()"),
    "r": forms("percent_rank()   cume_dist()"),
}

#: These need an order without ties.
BY_POSITION = {
    "x": forms("""
        lag({x})   lead({x})   lag({x}, {N})   lead({x}, {N}, {X})   first_value({x})   last_value({x})
        nth_value({x}, {N})   first_value(({x}) IGNORE NULLS)   last_value(({x}) IGNORE NULLS)   lag(({x}) IGNORE NULLS)
    """),
    "i": forms("row_number()   row_number()   ntile({N})"),
}

CONSTANTS = {
    "i": forms("0   1   1   2   2   3   5   10   (-1)   50"),
    "f": forms("0.5«¦::double»   2.0«¦::double»   (-1.25)«¦::double»   1e1"),
    "n": forms("'nan'::double   '-nan'::double   'inf'::double   '-inf'::double"),
    "d": forms("1.5::decimal(12, 2)   '1234570.89'::decimal(12, 2)   2::decimal(12, 2)"),
    "s": forms(
        r"'log'   'fault'   'crash'   'pause'   ''   'o''k'   'ünï 漢'   'abc'   'k1'   'a%b'   'a\b'   '12'"
    ),
    "b": forms("true   false"),
    "t": forms("TIMESTAMP '2020-01-02 03:04:05'   '2020-01-01 00:00:00'::timestamp"),
    "l": forms("[1, 2, 3]   [2]"),
    "r": forms("0.1«¦::double»"),
    "N": forms("1   2   3"),
    "C": forms("=   <>   !=   <   <=   >   >="),
    "K": forms("'log'   'fault'   'crash'   'pass'   'snap'   'o''k'   'nope'"),
    "J": forms("'type'   'type'   'ms'   'none'"),
    "W": forms(r"'a'   'ab'   'log'   '%'   '_'   '\'   'é'   '1'   'a%'"),
    "P": forms(r"""
        '%abc%'   'log%'   '%1'   '%a_c%'   '%'   '%%'   '_'   '%é%'   ''   '%pause%'   'a%b'   'log'   'a\%b'
        '%\\%'   'a\_b'
    """),
    "R": forms(r"""
        'ab'   '^log'   '^log$'   'c$'   '\\n'   '\\b'   'a.b'   '.*'   '^$'   ''   'log|pass'   '^(log|fault)$'
        '\d+'   'a%b'   'a_b'   '[A-Z]'   '^a.*c$'   '\.'   '(?i)ABC'
    """),
}

TYPE_NAMES = {
    "i": "bigint",
    "u": "«bigint unsigned¦ubigint»",
    "f": "double",
    "d": "decimal(12, 2)",
    "s": "text",
    "b": "boolean",
    "t": "timestamp",
}

#: The tree's own windows, which DuckDB works out by a join with all pairs of a node and an ancestor.
ALONG_THE_TREE = forms("count(*)   count(w.time)   sum(w.time)   min(w.depth)   max(w.time)")
