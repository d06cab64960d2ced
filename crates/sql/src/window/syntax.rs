//! Checks the calls over `path` and `subtree`, and marks them.
//!
//! ```text
//! f(x) FILTER (WHERE c) OVER (path PARTITION BY p ROWS 3 PRECEDING)
//! f(x) OVER (PARTITION BY p ORDER BY 'tree window 0', id, seq, c ROWS UNBOUNDED PRECEDING)
//! ```
//!
//! The filter moves, since DataFusion allows none on `first_value` and `last_value`.

use std::ops::ControlFlow;

use datafusion::common::DataFusionError;
use datafusion::sql::sqlparser::ast::{
    self, BinaryOperator, DuplicateTreatment, Expr, FunctionArg, FunctionArgExpr, FunctionArguments, Ident,
    NamedWindowDefinition, NamedWindowExpr, NullTreatment, OrderByExpr, Select, SelectItem, Spanned, Value,
    WindowFrame, WindowFrameBound, WindowFrameUnits, WindowSpec, WindowType, visit_expressions,
};

use super::{Call, Frame, Function};
use crate::statement::normalized;
use crate::{Error, Place};

/// The call's number follows it.
pub const MARK: &str = "tree window ";
pub const MISPLACED: &str = "a window cannot be used here. Compute it in a subquery, and use that column";

/// Replaces DataFusion's complaint about where a call stands, since it quotes the mark.
pub fn explain(error: DataFusionError, calls: &[Call]) -> DataFusionError {
    let DataFusionError::Plan(message) = error.find_root() else { return error };
    let number = message.split_once(MARK).and_then(|(_, rest)| rest.split_once('"')?.0.parse::<usize>().ok());
    match number.and_then(|number| calls.get(number)) {
        Some(call) => call.refuse(MISPLACED),
        None => error,
    }
}

/// The columns of a `SELECT` that may say where a row lies, each with its full name.
pub struct Candidates {
    pub id: Vec<(String, Expr)>,
    pub seq: Vec<(String, Expr)>,
}

#[derive(Default)]
pub struct Marker {
    /// By their numbers.
    pub calls: Vec<Call>,
    /// Calls that are written alike share a number, so that DataFusion sees that they are equal.
    written: Vec<ast::Function>,
}

impl Marker {
    /// Leaves all but a call over `path` or `subtree` as it is. [`inherit`] has seen each call.
    pub fn mark(&mut self, expr: &mut Expr, candidates: &Candidates) -> Result<(), Error> {
        let Expr::Function(function) = expr else { return Ok(()) };
        let place = Place::of(function.name.span());
        self.mark_call(function, candidates, place).map_err(|message| Error::invalid(message, place))
    }

    fn mark_call(
        &mut self,
        function: &mut ast::Function,
        candidates: &Candidates,
        place: Option<Place>,
    ) -> Result<(), String> {
        let window = match &function.over {
            Some(WindowType::WindowSpec(window)) if window.window_name.is_some() => window.clone(),
            _ => return Ok(()),
        };
        let frame = frame_of(&window)?;
        let call = Call { function: function_of(function, frame)?, frame, place };
        let id = only("id", &candidates.id)?.ok_or(
            "path and subtree find a row's node by the column id. Keep it in the subquery or GROUP BY",
        )?;
        let seq = if frame == Frame::Subtree { None } else { only("seq", &candidates.seq)? };
        let number = self.written.iter().position(|other| other == function).unwrap_or_else(|| {
            self.written.push(function.clone());
            self.calls.push(call);
            self.calls.len() - 1
        });
        let mark = Expr::value(Value::SingleQuotedString(format!("{MARK}{number}")));
        let keys = [mark, id, seq.unwrap_or(Expr::value(Value::Null))];
        let keys = keys.into_iter().chain(function.filter.take().map(|filter| *filter));
        function.over = Some(WindowType::WindowSpec(WindowSpec {
            window_name: None,
            partition_by: window.partition_by,
            order_by: keys
                .map(|expr| OrderByExpr { expr, options: Default::default(), with_fill: None })
                .collect(),
            window_frame: Some(WindowFrame {
                units: WindowFrameUnits::Rows,
                start_bound: WindowFrameBound::Preceding(None),
                end_bound: None,
            }),
        }));
        Ok(())
    }
}

fn only(name: &str, candidates: &[(String, Expr)]) -> Result<Option<Expr>, String> {
    if candidates.len() > 1 {
        let names = Vec::from_iter(candidates.iter().map(|(name, _)| name.as_str())).join(" or ");
        return Err(format!(
            "{name} is ambiguous for path and subtree: it could be {names}. Keep only one, in a subquery"
        ));
    }
    Ok(candidates.first().map(|(_, column)| column.clone()))
}

/// Of one `WINDOW` clause.
pub fn check_definitions(windows: &[NamedWindowDefinition]) -> Result<(), Error> {
    for (at, NamedWindowDefinition(name, _)) in windows.iter().enumerate() {
        let is_repeated = windows[..at].iter().any(|other| normalized(&other.0) == normalized(name));
        if is_ours(name) || is_repeated {
            let when = if is_repeated { "already" } else { "always" };
            let message = format!("the window {name} is {when} defined. Choose another name");
            return Err(Error::invalid(message, Place::of(name.span)));
        }
    }
    Ok(())
}

/// Writes out all that a call's window inherits. It keeps a name only if it builds on `path` or `subtree`, and says so.
pub fn inherit(function: &mut ast::Function, definitions: &[NamedWindowDefinition]) -> Result<bool, String> {
    let mut window = match function.over.take() {
        Some(WindowType::NamedWindow(name)) => alias_of(&name),
        Some(WindowType::WindowSpec(window)) => window,
        None => return Ok(false),
    };
    // A definition can build only on an earlier one.
    for NamedWindowDefinition(name, base) in definitions.iter().rev() {
        if window.window_name.as_ref().map(normalized) != Some(normalized(name)) {
            continue;
        }
        let base = match base {
            NamedWindowExpr::NamedWindow(name) => alias_of(name),
            NamedWindowExpr::WindowSpec(base) => base.clone(),
        };
        if !window.partition_by.is_empty() && !base.partition_by.is_empty()
            || !window.order_by.is_empty() && !base.order_by.is_empty()
            || window.window_frame.is_some() && base.window_frame.is_some()
        {
            return Err("a window cannot replace the PARTITION BY, ORDER BY or ROWS that it inherits".into());
        }
        window.window_name = base.window_name;
        window.partition_by.extend(base.partition_by);
        window.order_by.extend(base.order_by);
        window.window_frame = window.window_frame.or(base.window_frame);
    }
    if let Some(name) = window.window_name.as_ref().filter(|name| !is_ours(name)) {
        return Err(format!("there is no window {name}. Use path or subtree, or define it"));
    }
    let is_along_tree = window.window_name.is_some();
    function.over = Some(WindowType::WindowSpec(window));
    Ok(is_along_tree)
}

fn frame_of(window: &WindowSpec) -> Result<Frame, String> {
    if !window.order_by.is_empty() {
        return Err("path and subtree take no ORDER BY, since the tree gives their order".into());
    }
    let is_path = window.window_name.as_ref().is_some_and(|name| normalized(name) == "path");
    let Some(frame) = &window.window_frame else {
        return Ok(if is_path { Frame::Path } else { Frame::Subtree });
    };
    if !is_path {
        return Err("subtree takes no frame".into());
    }
    let rows = match &frame.start_bound {
        WindowFrameBound::Preceding(Some(rows)) => whole_number(rows),
        WindowFrameBound::Preceding(None) => Some(u32::MAX),
        WindowFrameBound::CurrentRow => Some(0),
        WindowFrameBound::Following(_) => None,
    };
    match (frame.units, rows, &frame.end_bound) {
        (WindowFrameUnits::Rows, Some(rows), None | Some(WindowFrameBound::CurrentRow)) => {
            Ok(Frame::Preceding(rows))
        }
        _ => Err("the only frame that path takes is ROWS N PRECEDING, where N is a whole number".into()),
    }
}

fn function_of(call: &ast::Function, frame: Frame) -> Result<Function, String> {
    let name = call.name.to_string().to_lowercase();
    let FunctionArguments::List(list) = &call.args else { return Err(format!("{name} needs an argument")) };
    let function = match (name.as_str(), frame) {
        ("count", _) => Function::Count,
        ("sum", _) => Function::Sum,
        ("avg", _) => Function::Avg,
        ("min" | "bool_and", _) => Function::Min,
        ("max" | "bool_or", _) => Function::Max,
        (_, Frame::Subtree) => {
            return Err(format!(
                "subtree serves count, sum, avg, min, max, bool_and and bool_or, but not {name}"
            ));
        }
        ("first_value", _) => Function::First,
        ("last_value", _) => Function::Last,
        ("array_agg", _) => Function::Array,
        ("lag", _) if call.filter.is_some() => return Err("lag takes no FILTER. Try last_value".into()),
        ("lag", _) => {
            let rows = match list.args.get(1) {
                Some(FunctionArg::Unnamed(FunctionArgExpr::Expr(rows))) => whole_number(rows),
                other => other.is_none().then_some(1),
            };
            Function::Lag(rows.ok_or("lag's second argument must be a whole number, 0 or more")?)
        }
        _ => {
            return Err(format!(
                "path serves count, sum, avg, min, max, bool_and, bool_or, first_value, last_value, array_agg and \
                 lag, but not {name}"
            ));
        }
    };
    if list.duplicate_treatment == Some(DuplicateTreatment::Distinct) {
        return Err("path and subtree take no DISTINCT".into());
    }
    if call.null_treatment == Some(NullTreatment::IgnoreNulls) || !list.clauses.is_empty() {
        return Err("path and subtree take no IGNORE NULLS or other clause in a call. Use FILTER".into());
    }
    if !matches!(function, Function::Lag(_)) && list.args.len() > 1 {
        return Err(format!("{name} takes one argument"));
    }
    Ok(function)
}

/// No path has more rows than a `u32` counts, so a larger number means the same.
fn whole_number(expr: &Expr) -> Option<u32> {
    let Expr::Value(value) = expr else { return None };
    let Value::Number(digits, _) = &value.value else { return None };
    Some(u32::try_from(digits.parse::<u64>().ok()?).unwrap_or(u32::MAX))
}

fn alias_of(name: &Ident) -> WindowSpec {
    WindowSpec { window_name: Some(name.clone()), partition_by: vec![], order_by: vec![], window_frame: None }
}

fn is_ours(window: &Ident) -> bool {
    matches!(normalized(window).as_str(), "path" | "subtree")
}

/// DataFusion refuses a `QUALIFY` that names no window, even if the `SELECT` has one. So it gets
/// `AND (true OR window IS NULL)`, which the optimiser removes again.
pub fn name_a_window_in_qualify(select: &mut Select) {
    let has_window = |expr: &Expr| {
        let stop = |expr: &Expr| match expr {
            Expr::Function(ast::Function { over: Some(_), .. }) => ControlFlow::Break(()),
            _ => ControlFlow::Continue(()),
        };
        visit_expressions(expr, stop).is_break()
    };
    let window = select.projection.iter().find_map(|item| match item {
        SelectItem::UnnamedExpr(expr) | SelectItem::ExprWithAlias { expr, .. } if has_window(expr) => {
            Some(expr)
        }
        _ => None,
    });
    if let Some(window) = window
        && let Some(condition) = select.qualify.take_if(|condition| !has_window(condition))
    {
        let join = |left, op, right| Expr::BinaryOp { left: Box::new(left), op, right: Box::new(right) };
        let always = join(
            Expr::value(Value::Boolean(true)),
            BinaryOperator::Or,
            Expr::IsNull(Box::new(window.clone())),
        );
        select.qualify = Some(join(condition, BinaryOperator::And, always));
    }
}
