//! Parses the text, and refuses all but one `SELECT` of a size that can be planned.
//!
//! Planning cannot be interrupted and its memory is not counted, so its input is limited here.

use std::collections::HashMap;
use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{
    BinaryOperator, Expr, Ident, ObjectName, Query, Select, Spanned, Statement, TableFactor, UnaryOperator,
    Visit, Visitor, visit_expressions_mut, visit_relations,
};
use datafusion::sql::sqlparser::dialect::GenericDialect;
use datafusion::sql::sqlparser::keywords::Keyword;
use datafusion::sql::sqlparser::parser::{Parser, ParserError};
use datafusion::sql::sqlparser::tokenizer::{Token, TokenWithSpan, Tokenizer};
use rootline_protocol::limits::SQL_BYTES;

use crate::{Error, Place};

/// Values and commas are not counted, so that a list may be long. This bounds a chain such as `1 + 1 + …`, which the
/// parser builds without recursion, but which is dropped with it.
const MOST_WORDS: usize = 4000;
/// Each may nest a type, as in `int[][]`, and types are walked with recursion.
const MOST_BRACKETS: usize = 64;
const DEEPEST_EXPRESSION: usize = 128;
/// A `WITH` table is planned anew for each use.
const MOST_TABLES: usize = 128;
const MOST_SELECTS: usize = 128;
const MOST_GROUPING_SETS: usize = 1024;

const ONLY_SELECT: &str = "a query must be one SELECT";

pub fn parse(text: &str) -> Result<Box<Query>, Error> {
    let tokens = tokens(text)?;
    let start = tokens.first().and_then(|token| Place::of(token.span));
    let mut parser = parser(&tokens);
    let mut query = parser.parse_query().map_err(|error| {
        // If a subquery is wrong, the parser tries to read it as something else, and reports that failure.
        let subqueries =
            (1..tokens.len()).filter(|&at| begins_subquery(&tokens[at - 1..])).take(MOST_SELECTS);
        let inner = subqueries.filter_map(|at| {
            let mut parser = self::parser(&tokens[at..]);
            let error = parser.parse_query().and_then(|_| parser.expect_token(&Token::RParen)).err()?;
            Some(syntax_error(error, &parser, &tokens))
        });
        let (place, message) = inner.fold(syntax_error(error, &parser, &tokens), Ord::max);
        Error::invalid(if place == start { ONLY_SELECT } else { &message }, place)
    })?;
    let mut has_ended = false;
    while parser.consume_token(&Token::SemiColon) {
        has_ended = true;
    }
    let next = parser.peek_token();
    match next.token {
        Token::EOF => {}
        _ if has_ended => return Err(Error::invalid(ONLY_SELECT, Place::of(next.span))),
        token => return Err(Error::invalid(format!("{token} is not expected here"), Place::of(next.span))),
    }
    let checked = query.visit(&mut Checks {
        start,
        depth: 0,
        tables: 0,
        selects: 0,
        grouping_sets: 1,
        weights: HashMap::new(),
    });
    if let ControlFlow::Break(error) = checked {
        return Err(error);
    }
    let _ = visit_expressions_mut(&mut query, |expr| {
        restore_concatenation(expr);
        restore_list(expr);
        ControlFlow::<()>::Continue(())
    });
    Ok(query)
}

/// Undoes what [`tokens`] did to `||`, and reads `a || body->>'b'` as `a || (body->>'b')`.
fn restore_concatenation(expr: &mut Expr) {
    use BinaryOperator::{Arrow, Custom, LongArrow, StringConcat};
    let Expr::BinaryOp { left, op, right } = expr else { return };
    match (&*op, &mut **left) {
        (Custom(word), _) if word == "||" => *op = StringConcat,
        // After a text such as '}', the arrow is meant for all that is joined.
        (Arrow | LongArrow, Expr::BinaryOp { left: first, op: StringConcat, right: last })
            if !matches!(**last, Expr::Value(_)) =>
        {
            let field = Expr::BinaryOp { left: last.clone(), op: op.clone(), right: right.clone() };
            *expr = Expr::BinaryOp { left: first.clone(), op: StringConcat, right: Box::new(field) };
        }
        _ => {}
    }
}

/// The parser takes `IN ((SELECT …), x)` for a subquery, and fails at the comma. So the first item gets a sign.
fn mark_lists(tokens: &mut Vec<TokenWithSpan>) {
    for at in (2..tokens.len().saturating_sub(1)).rev() {
        let is_first = matches!(&tokens[at - 2].token, Token::Word(word) if word.keyword == Keyword::IN)
            && tokens[at - 1].token == Token::LParen;
        if !is_first || !begins_subquery(&tokens[at..]) {
            continue;
        }
        let mut depth = 0;
        let mut from_its_end = tokens[at..].iter().skip_while(|it| {
            depth += i32::from(it.token == Token::LParen) - i32::from(it.token == Token::RParen);
            depth > 0
        });
        if from_its_end.nth(1).is_some_and(|next| next.token == Token::Comma) {
            tokens.insert(at, TokenWithSpan::new(Token::Plus, tokens[at].span));
        }
    }
}

fn restore_list(expr: &mut Expr) {
    if let Expr::InList { list, .. } = expr
        && let Some(Expr::UnaryOp { op: UnaryOperator::Plus, expr: first }) = list.first()
        && let Expr::Subquery(_) = **first
    {
        list[0] = *first.clone();
    }
}

/// Where the function is called, if it is called once.
pub fn only_call(text: &str, function: &str) -> Option<Place> {
    let tokens = tokens(text).ok()?;
    let mut calls = tokens.windows(2).filter(|pair| {
        matches!((&pair[0].token, &pair[1].token), (Token::Word(word), Token::LParen) if word.value.eq_ignore_ascii_case(function))
    });
    Place::of(calls.next().filter(|_| calls.next().is_none())?[0].span)
}

pub fn normalized(name: &Ident) -> String {
    if name.quote_style.is_some() { name.value.clone() } else { name.value.to_ascii_lowercase() }
}

/// Without spaces and comments.
fn tokens(text: &str) -> Result<Vec<TokenWithSpan>, Error> {
    if text.len() > SQL_BYTES {
        return Err(Error::invalid(format!("a query may have {} KiB at most", SQL_BYTES >> 10), None));
    }
    let text = text.strip_prefix('\u{feff}').unwrap_or(text);
    let mut tokens = Tokenizer::new(&GenericDialect, text).tokenize_with_location().map_err(|error| {
        Error::invalid(
            error.message,
            Some(Place { line: error.location.line, column: error.location.column }),
        )
    })?;
    // The parser would read `1_000` as `1 AS _000`.
    if let Some(pair) = tokens.windows(2).find(|pair| {
        matches!((&pair[0].token, &pair[1].token), (Token::Number(..), Token::Word(word)) if word.value.starts_with('_'))
    }) {
        return Err(Error::invalid("there is no _ in a number. Leave it out", Place::of(pair[0].span)));
    }
    tokens.retain(|token| !matches!(token.token, Token::Whitespace(_)));
    let (mut words, mut brackets) = (0, 0);
    for TokenWithSpan { token, span } in &mut tokens {
        match token {
            Token::Comma | Token::Number(..) | Token::SingleQuotedString(_) => continue,
            // The parser lets no keyword begin a window, as in `OVER (path ROWS 1 PRECEDING)`.
            Token::Word(word) if word.keyword == Keyword::PATH => word.keyword = Keyword::NoKeyword,
            // The parser would bind it as tightly as `*`. This way it comes after `+`, as in PostgreSQL.
            Token::StringConcat => *token = Token::CustomBinaryOperator("||".into()),
            Token::LBracket => brackets += 1,
            _ => {}
        }
        words += 1;
        if words > MOST_WORDS || brackets > MOST_BRACKETS {
            let message = format!(
                "a query may have {MOST_WORDS} words and operators, and {MOST_BRACKETS} of [, at most"
            );
            return Err(Error::invalid(message, Place::of(*span)));
        }
    }
    mark_lists(&mut tokens);
    Ok(tokens)
}

fn parser(tokens: &[TokenWithSpan]) -> Parser<'static> {
    Parser::new(&GenericDialect).with_tokens_with_locations(tokens.to_vec())
}

fn begins_subquery(tokens: &[TokenWithSpan]) -> bool {
    tokens[0].token == Token::LParen
        && matches!(&tokens[1].token, Token::Word(word) if [Keyword::SELECT, Keyword::WITH].contains(&word.keyword))
}

/// The parser gives a place only as the end of its message, and none at the end of the text.
fn syntax_error(error: ParserError, parser: &Parser, tokens: &[TokenWithSpan]) -> (Option<Place>, String) {
    let end = tokens.last().map(|token| Place { line: token.span.end.line, column: token.span.end.column });
    let reached = Place::of(parser.peek_token().span).or(end);
    let (ParserError::ParserError(message) | ParserError::TokenizerError(message)) = error else {
        return (reached, "the query is nested too deeply".into());
    };
    let placed = message.rsplit_once(" at Line: ").and_then(|(message, place)| {
        let (line, column) = place.split_once(", Column: ")?;
        Some((Some(Place { line: line.parse().ok()?, column: column.parse().ok()? }), message.into()))
    });
    placed.unwrap_or((reached, message))
}

struct Checks {
    start: Option<Place>,
    depth: usize,
    tables: usize,
    selects: usize,
    grouping_sets: usize,
    /// How many tables each `WITH` table reads.
    weights: HashMap<String, usize>,
}

impl Checks {
    fn weight(&self, table: &ObjectName) -> usize {
        let name = table.0.last().and_then(|part| part.as_ident());
        name.and_then(|name| self.weights.get(&name.value.to_lowercase())).copied().unwrap_or(1)
    }

    fn refuse(&self, message: impl Into<String>) -> ControlFlow<Error> {
        ControlFlow::Break(Error::invalid(message, self.start))
    }
}

impl Visitor for Checks {
    type Break = Error;

    /// As in `WITH … INSERT`.
    fn pre_visit_statement(&mut self, _: &Statement) -> ControlFlow<Error> {
        self.refuse(ONLY_SELECT)
    }

    fn pre_visit_select(&mut self, select: &Select) -> ControlFlow<Error> {
        self.selects += 1;
        match select.into {
            _ if self.selects > MOST_SELECTS => {
                self.refuse(format!("a query may have {MOST_SELECTS} SELECTs at most"))
            }
            Some(_) => self.refuse("a query cannot write, so it takes no INTO"),
            None => ControlFlow::Continue(()),
        }
    }

    fn pre_visit_query(&mut self, query: &Query) -> ControlFlow<Error> {
        for table in query.with.iter().flat_map(|with| &with.cte_tables) {
            let mut weight = 1usize;
            let _ = visit_relations(&table.query, |name| {
                weight = weight.saturating_add(self.weight(name));
                ControlFlow::<()>::Continue(())
            });
            let known = self.weights.entry(table.alias.name.value.to_lowercase()).or_default();
            *known = (weight - 1).max(*known).max(1);
        }
        ControlFlow::Continue(())
    }

    fn pre_visit_table_factor(&mut self, table: &TableFactor) -> ControlFlow<Error> {
        if let TableFactor::Table { sample: Some(_), .. } | TableFactor::Derived { sample: Some(_), .. } =
            table
        {
            return self.refuse("there is no TABLESAMPLE. Use WHERE random() < 0.1");
        }
        if let TableFactor::Table { name, .. } = table {
            self.tables = self.tables.saturating_add(self.weight(name));
            if self.tables > MOST_TABLES {
                let message = format!(
                    "a query may read tables {MOST_TABLES} times at most, counting each use of a WITH table"
                );
                return ControlFlow::Break(Error::invalid(message, Place::of(name.span())));
            }
        }
        ControlFlow::Continue(())
    }

    fn pre_visit_expr(&mut self, expr: &Expr) -> ControlFlow<Error> {
        let sets = match expr {
            Expr::Cube(keys) => 2usize.saturating_pow(keys.len() as u32),
            Expr::Rollup(keys) => keys.len() + 1,
            Expr::GroupingSets(sets) => sets.len(),
            _ => 1,
        };
        self.grouping_sets = self.grouping_sets.saturating_mul(sets.max(1));
        if self.grouping_sets > MOST_GROUPING_SETS {
            return self
                .refuse(format!("CUBE and ROLLUP may make {MOST_GROUPING_SETS} sets of groups at most"));
        }
        self.depth += 1;
        if self.depth > DEEPEST_EXPRESSION {
            return self.refuse("an expression is nested too deeply. Write a long chain of OR as IN (…)");
        }
        ControlFlow::Continue(())
    }

    fn post_visit_expr(&mut self, _: &Expr) -> ControlFlow<Error> {
        self.depth -= 1;
        ControlFlow::Continue(())
    }
}
