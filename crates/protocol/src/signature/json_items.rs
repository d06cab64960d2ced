//! Parts of a JSON body that have a meaning of their own: a check's result, its id, and Sentry's exceptions.

use serde_json::Value;

use super::mask::mask;
use super::message::{beginning, located, once_each};
use super::pattern;

/// Of an object in a list, if it says so itself or holds one that has failed.
pub fn has_failed(item: &Value) -> Option<bool> {
    let fields = item.as_object()?;
    let bad = pattern!("(?i-u)err(or|$)|panic|exception|violat|fail(ed|ure|$)|fatal|crash|invalid");
    let good = pattern!(r"(?i-u)^(is_?)?(ok|valid\??|pass(ed)?|success|succeeded|holds|skipped)$");
    let is_outcome = pattern!("(?i-u)^(status|result|outcome|verdict|level|severity|type|kind)$");
    let verdict = fields.iter().filter_map(|(name, value)| match value {
        Value::Bool(holds) if good.is_match(name) && name != "skipped" => Some(!holds),
        Value::Bool(failed) if bad.is_match(name) && name != "fatal" => Some(*failed),
        Value::String(text) if is_outcome.is_match(name) && good.is_match(text) => Some(false),
        Value::String(text) if is_outcome.is_match(name) && bad.is_match(text) => Some(true),
        _ => None,
    });
    let holds_a_failure = |(name, value): (&String, &Value)| match value {
        Value::String(text) => bad.is_match(name) && !text.is_empty(),
        Value::Array(items) => items.iter().any(|item| bad.is_match(name) || has_failed(item) == Some(true)),
        Value::Object(_) => bad.is_match(name) || has_failed(value) == Some(true),
        _ => false,
    };
    verdict.max().or_else(|| fields.iter().any(holds_a_failure).then_some(true))
}

/// Most ids differ from run to run. That of an invariant is its name, even if it is a number, and so is an error's in words.
pub fn name_of_check(field: &str, value: &Value) -> Option<(String, String)> {
    let (subject, id) = match pattern!(r"(?i-u)[_.-]?(id|key)$").find(field) {
        Some(ending) => (&field[..ending.start()], value),
        None => (field, value.get("id")?),
    };
    let id = id.as_str().map(str::to_owned).or_else(|| Some(id.as_u64()?.to_string()))?;
    let text = if pattern!("(?i-u)(invariant|assert(ion)?|property|check(er)?|rule|oracle)$")
        .is_match(subject)
    {
        if pattern!(r"^([A-Za-z_.-]*[G-Zg-z_.-][A-Za-z]*|[A-F])?[0-9]{1,4}(\.[0-9]{1,2})*$").is_match(&id) {
            id
        } else {
            mask(&id)
        }
    } else {
        let has_words =
            pattern!("^([a-z]{3,}([_.-][a-z]+)+|[A-Z]{3,}(_[A-Z]+)+|([A-Z][a-z]{2,}){2,})$").is_match(&id);
        (has_words && pattern!("(?i-u)(error|failure|violation|bug|test)$").is_match(subject))
            .then(|| mask(&id))?
    };
    Some((field.to_owned(), text))
}

/// Masked. Sentry lists the first cause first, and the innermost frame last.
pub fn exceptions_of_sentry(exception: &Value) -> Option<String> {
    let text = |thrown: &Value| {
        let frames = thrown["stacktrace"]["frames"].as_array().into_iter().flatten().rev();
        let place = frames.filter(|frame| frame["in_app"] != false).find_map(|frame| {
            let module = frame["module"].as_str().map(|module| format!("{module}."));
            Some(module.unwrap_or_default() + frame["function"].as_str()?)
        });
        let message =
            format!("{}: {}", thrown["type"].as_str()?, thrown["value"].as_str().unwrap_or_default());
        Some(located(&beginning(&message), place))
    };
    let chain = exception["values"].as_array().filter(|chain| !chain.is_empty())?;
    Some(once_each(chain.iter().rev().map(text).collect::<Option<Vec<_>>>()?.into_iter(), ", from "))
}
